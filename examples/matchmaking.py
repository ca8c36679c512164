#!/usr/bin/env python3
"""Queues a player, or forms matches of queued players with neighboring ratings."""

import argparse
import contextlib
import uuid

from tandemkv import Client, ConditionFailedError, Range, Request, Session

QUEUE_KEY = "queue:ranked"
QUEUE_FIELD = "players"


def join_queue(session: Session, player: str, rating: float) -> None:
    session.execute_request(Request(decider=QUEUE_KEY).require_absent(f"player:{player}", "match")
                            .set_score(QUEUE_KEY, QUEUE_FIELD, player, rating))


def leave_queue_if_matched(session: Session, player: str) -> None:
    with contextlib.suppress(ConditionFailedError):
        session.execute_request(
            Request(decider=QUEUE_KEY).require_exists(f"player:{player}", "match")
            .remove_member(QUEUE_KEY, QUEUE_FIELD, player))


def form_match(session: Session, player_count: int) -> list[str] | None:
    """Return the players of a new match, or None if fewer than player_count are queued."""
    while True:
        reply = session.execute_request(
            Request().get_range(QUEUE_KEY, QUEUE_FIELD, Range(limit=player_count)))
        players = [item.value.decode() for item in reply.results[0].items]
        if len(players) < player_count:
            return None
        match_key = f"match:{uuid.uuid4()}"
        request = Request(decider=QUEUE_KEY)
        for player in players:
            (request.require_member(QUEUE_KEY, QUEUE_FIELD, player)
             .require_absent(f"player:{player}", "match")
             .remove_member(QUEUE_KEY, QUEUE_FIELD, player)
             .add_member(match_key, "players", player)
             .set_field(f"player:{player}", "match", match_key))
        try:
            session.execute_request(request)
            return players
        except ConditionFailedError:
            # A matchmaker of this queue or of another has taken one of them.
            for player in players:
                leave_queue_if_matched(session, player)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", help="node addresses, or the configuration file")
    commands = parser.add_subparsers(dest="command", required=True)
    join = commands.add_parser("join")
    join.add_argument("player")
    join.add_argument("rating", type=float)
    commands.add_parser("match").add_argument("player_count", type=int, choices=range(2, 11))
    arguments = parser.parse_args()
    with Client(arguments.config) as client:
        session = client.open_session()
        if arguments.command == "match":
            while players := form_match(session, arguments.player_count):
                print(*players)
            return
        try:
            join_queue(session, arguments.player, arguments.rating)
        except ConditionFailedError:
            parser.exit(1, f"player {arguments.player} is in a match\n")


if __name__ == "__main__":
    main()
