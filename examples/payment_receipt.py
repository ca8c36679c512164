#!/usr/bin/env python3
"""Credits a payment exactly once, however often and to whichever server its receipt is sent."""

import argparse
import sys
import time

import tandemkv
from tandemkv import Request

TRANSIENT_ERRORS = (tandemkv.IndeterminateError, tandemkv.UnavailableError,
                    tandemkv.OverloadedError, tandemkv.ConflictError)
MAX_ATTEMPT_COUNT = 30


class InvalidReceiptError(Exception):
    pass


def credit_receipt(session: tandemkv.Session, receipt_id: str, player: str, coins: int) -> str:
    """Return a message for the player. After a transient error, call it again."""
    receipt_key, player_key = f"receipt:{receipt_id}", f"player:{player}"
    try:
        reply = session.execute_request(
            Request()
            .require_no_record(receipt_key)
            .require_record(player_key)
            .set_field(receipt_key, "player", player)
            .set_field(receipt_key, "coins", coins)
            .increment_field(player_key, "coins", coins))
        return f"credited; the balance is {reply.results[-1].get_integer()}"
    except tandemkv.ConditionFailedError as error:
        if error.failed_operation_index == 1:
            raise InvalidReceiptError(f"player {player} does not exist") from error
    receipt = session.execute_request(Request().get_record(receipt_key)).results[0].fields
    if receipt != {b"player": player.encode(), b"coins": b"%d" % coins}:
        raise InvalidReceiptError(f"receipt {receipt_id} belongs to another payment")
    return "already credited"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", help="node addresses, or the configuration file")
    parser.add_argument("receipt_id", help="from a receipt whose signature you have verified")
    parser.add_argument("player")
    parser.add_argument("coins", type=int)
    arguments = parser.parse_args()
    if arguments.coins <= 0:
        parser.error(f"coins={arguments.coins}; expected a positive number")
    with tandemkv.Client(arguments.config) as client:
        session = client.open_session()
        for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
            try:
                print(credit_receipt(session, arguments.receipt_id, arguments.player,
                                     arguments.coins))
                return
            except TRANSIENT_ERRORS:
                if attempt == MAX_ATTEMPT_COUNT:
                    raise
                time.sleep(0.1)


if __name__ == "__main__":
    try:
        main()
    except (InvalidReceiptError, tandemkv.TandemKVError) as failure:
        sys.exit(f"payment_receipt: {failure}")
