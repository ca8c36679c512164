#!/usr/bin/env python3
"""Moves a member's coins into or out of the guild's bank, once for each transfer id."""

import argparse

from tandemkv import Client, ConditionFailedError, Request, Session

LEDGER_CAPACITY = 1000


def transfer_coins(session: Session, transfer_id: str, guild: str, player: str, coins: int) -> str:
    """Deposit coins, or withdraw them if negative. Repeat it after a transient error."""
    guild_key, player_key = f"guild:{guild}", f"player:{player}"
    payer_key = player_key if coins > 0 else guild_key
    try:
        reply = session.execute_request(
            Request(decider=guild_key)
            .set_idempotency_key(f"{{{player_key}}}:transfer:{transfer_id}")
            .require_member(guild_key, "members", player)
            .require_at_least(payer_key, "coins", abs(coins))
            .push_back(f"{{{guild_key}}}:ledger", "lines", f"{player} {coins:+}", LEDGER_CAPACITY)
            .add_to_field("treasury", "banked_coins", coins)
            .increment_field(player_key, "coins", -coins)
            .increment_field(guild_key, "coins", coins))
    except ConditionFailedError as error:
        return "not a member" if error.failed_operation_index == 0 else "not enough coins"
    return f"the bank has {reply.results[-1].get_integer()} coins"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", help="node addresses, or the configuration file")
    parser.add_argument("transfer_id")
    parser.add_argument("guild")
    parser.add_argument("player")
    parser.add_argument("coins", type=int, help="negative for a withdrawal")
    arguments = parser.parse_args()
    with Client(arguments.config) as client:
        print(transfer_coins(client.open_session(), arguments.transfer_id, arguments.guild,
                             arguments.player, arguments.coins))


if __name__ == "__main__":
    main()
