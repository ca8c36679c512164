#!/usr/bin/env python3
"""Sends a message to a guild's chat, or prints its stored messages and then each new one."""

import argparse
import itertools
from collections.abc import Iterator

from tandemkv import ChangeKind, Client, NotificationKind, Range, Request

FIELD = "messages"
CAPACITY = 100


def send_message(client: Client, key: str, text: str) -> None:
    session = client.open_session()
    session.execute_request(Request("causal").push_back(key, FIELD, text, CAPACITY))
    session.flush_writes()


def follow_messages(client: Client, key: str, last_number: int) -> Iterator[tuple[int, bytes]]:
    """Yield the sequence number and the text of each message after last_number, once."""
    session = client.open_session()
    with client.subscribe_key(key) as subscription:
        for notification in subscription:
            if notification.kind == NotificationKind.CHANGED:
                messages = [(change.integer, change.value) for change in notification.changes
                            if change.kind == ChangeKind.SET_ELEMENT]
            else:  # Strong, since a causal read can show a message whose number is later reused.
                reply = session.execute_request(
                    Request().get_range(key, FIELD, Range("sequence_number", last_number + 1)))
                messages = [(item.sequence_number, item.value) for item in reply.results[0].items]
            for number, text in messages:
                if number > last_number:
                    last_number = number
                    yield number, text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", help="node addresses, or the configuration file")
    parser.add_argument("guild")
    parser.add_argument("--say", metavar="TEXT")
    parser.add_argument("--after", type=int, default=0, help="the last number already seen")
    parser.add_argument("--count", type=int, help="exit after this many messages")
    options = parser.parse_args()
    key = f"{{guild:{options.guild}}}:chat"
    with Client(options.config) as client:
        if options.say is not None:
            send_message(client, key, options.say)
            return
        messages = follow_messages(client, key, options.after)
        for number, text in itertools.islice(messages, options.count):
            print(number, text.decode(errors="replace"), flush=True)


if __name__ == "__main__":
    main()
