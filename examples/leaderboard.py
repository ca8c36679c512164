#!/usr/bin/env python3
"""Records a player's result if it is their best, and prints the top and the players around them."""

import argparse

from tandemkv import Client, Item, Range, Request, ScoreFlag, Session

BOARD_KEY = "leaderboard:season:1"
BOARD_FIELD = "scores"


def submit_score(session: Session, player: str, score: float) -> int:
    """Returns the player's rank, where 0 is the best."""
    reply = session.execute_request(
        Request().set_score(BOARD_KEY, BOARD_FIELD, player, score, ScoreFlag.IF_GREATER)
        .get_rank(BOARD_KEY, BOARD_FIELD, player, is_descending=True))
    return reply.results[1].get_integer() or 0


def read_standings(session: Session, top_count: int, rank: int) -> dict[int, Item]:
    """Returns, by rank, the best top_count players and those at and next to rank."""
    first_rank = max(rank - 1, 0)
    top, neighbors = session.execute_request(
        Request("causal")
        .get_range(BOARD_KEY, BOARD_FIELD, Range(is_descending=True, limit=top_count))
        .get_range(BOARD_KEY, BOARD_FIELD, Range("index", first_rank, rank + 1, is_descending=True))
    ).results
    return dict(enumerate(top.items)) | dict(enumerate(neighbors.items, first_rank))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config")
    parser.add_argument("player")
    parser.add_argument("score", type=float)
    parser.add_argument("--top", type=int, default=10)
    options = parser.parse_args()
    with Client(options.config) as client:
        session = client.open_session()
        player_rank = submit_score(session, options.player, options.score)
        for rank, item in read_standings(session, options.top, player_rank).items():
            print(f"{rank + 1}. {item.value.decode()} {item.score:.15g}")


if __name__ == "__main__":
    main()
