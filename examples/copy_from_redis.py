#!/usr/bin/python3
"""Copies the strings, hashes and lists of a Redis database to TandemKV, through its gateway.

Stop the writers first. Each key replaces that of the target, so an interrupted copy can be
repeated. The exit status is 1 if a key was not copied.
"""

import argparse
import sys
from typing import Any

import redis  # type: ignore[import]

MAX_LIST_LENGTH = 65536
# Both are well below the limits of one command.
MAX_BATCH_ITEM_COUNT = 500
MAX_BATCH_BYTES = 4 << 20


def write_batches(target: Any, command: str, key: bytes, items: list[tuple[bytes, ...]]) -> None:
    arguments: list[bytes] = []
    batch_bytes = 0
    for index, item in enumerate(items, 1):
        arguments += item
        batch_bytes += sum(map(len, item)) + len(key)
        if (index % MAX_BATCH_ITEM_COUNT == 0 or batch_bytes >= MAX_BATCH_BYTES
                or index == len(items)):
            target.execute_command(command, key, *arguments)
            arguments, batch_bytes = [], 0


def copy_key(source: Any, target: Any, key: bytes, push_command: str) -> None:
    """Raises ValueError or redis.ResponseError for a key that TandemKV cannot hold."""
    # The deadline is read first: a key that expires afterwards then has no value or this deadline.
    deadline_ms = source.execute_command("PEXPIRETIME", key)
    type_name = source.type(key).decode()
    items: list[tuple[bytes, ...]]
    if type_name == "string":
        value = source.get(key)
        command, items = "SET", [] if value is None else [(value,)]
    elif type_name == "hash":
        command, items = "HSET", list(source.hgetall(key).items())
    elif type_name == "list":
        command, items = push_command, [(element,) for element in source.lrange(key, 0, -1)]
        if len(items) > MAX_LIST_LENGTH:
            raise ValueError(f"the list has {len(items)} elements; the limit is {MAX_LIST_LENGTH}")
        if push_command == "LPUSH":
            items.reverse()
    elif type_name == "none":
        return
    else:
        raise ValueError(f"the type {type_name} is not supported")
    target.delete(key)
    try:
        write_batches(target, command, key, items)
    except redis.ResponseError:
        target.delete(key)  # A part of a hash or list would look like the whole.
        raise
    if deadline_ms > 0:
        target.pexpireat(key, deadline_ms)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_url", help="such as redis://127.0.0.1:6379/0")
    parser.add_argument("gateway_url", help="such as redis://127.0.0.1:6380")
    parser.add_argument("--match", default="*", help="copy only the keys of this SCAN pattern")
    parser.add_argument("--push", choices=["LPUSH", "RPUSH"], default="RPUSH",
                        help="the command with which the application extends its lists")
    options = parser.parse_args()
    source = redis.Redis.from_url(options.source_url)
    target = redis.Redis.from_url(options.gateway_url)
    copied_count = failed_count = 0
    for key in source.scan_iter(options.match, count=1000):
        try:
            copy_key(source, target, key, options.push)
            copied_count += 1
        except (ValueError, redis.ResponseError) as error:
            print(f"{key!r}: {error}", file=sys.stderr)
            failed_count += 1
    print(f"copied {copied_count} keys; {failed_count} failed")
    return int(failed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
