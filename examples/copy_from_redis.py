#!/usr/bin/python3
"""Copies the keys of a Redis database to TandemKV, through its gateway.

Stop the writers first. Each key replaces that of the target, so an interrupted copy can be
repeated. The exit status is 1 if a key was not copied.
"""

import argparse
import sys
import uuid
from typing import Any

import redis  # type: ignore[import]

# Both are well below the limits of one command.
MAX_BATCH_ITEM_COUNT = 500
MAX_BATCH_BYTES = 4 << 20
# Exceeds the time in which TCP or redis-py can send a command again.
IDEMPOTENCY_TIME_TO_LIVE_MS = 20 * 60 * 1000


def write_once(target: Any, *command: str | bytes | int) -> None:
    block = target.pipeline()
    block.execute_command("APPLY", "ID", f"copy:{uuid.uuid4()}", "PX", IDEMPOTENCY_TIME_TO_LIVE_MS)
    block.execute_command(*command).execute()


def write_batches(target: Any, command: str, key: bytes, items: list[tuple[bytes, ...]]) -> None:
    arguments: list[bytes] = []
    batch_bytes = 0
    for index, item in enumerate(items, 1):
        arguments += item
        batch_bytes += sum(map(len, item)) + len(key)
        if (index % MAX_BATCH_ITEM_COUNT == 0 or batch_bytes >= MAX_BATCH_BYTES
                or index == len(items)):
            write_once(target, command, key, *arguments)
            arguments, batch_bytes = [], 0


def copy_key(source: Any, target: Any, key: bytes) -> None:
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
        command, items = "RPUSH", [(element,) for element in source.lrange(key, 0, -1)]
    elif type_name == "set":
        command, items = "SADD", [(member,) for member in source.smembers(key)]
    elif type_name == "zset":
        members = source.zrange(key, 0, -1, withscores=True, score_cast_func=bytes)
        command, items = "ZADD", [(score, member) for member, score in members]
    elif type_name == "none":
        return
    else:
        raise ValueError(f"the type {type_name} is not supported")
    write_once(target, "DEL", key)
    try:
        write_batches(target, command, key, items)
    except redis.ResponseError:
        write_once(target, "DEL", key)  # A part of a hash or list would look like the whole.
        raise
    if deadline_ms > 0:
        write_once(target, "PEXPIREAT", key, deadline_ms)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_url", help="such as redis://127.0.0.1:6379/0")
    parser.add_argument("gateway_url", help="such as redis://127.0.0.1:6380")
    parser.add_argument("--match", default="*", help="copy only the keys of this SCAN pattern")
    parser.add_argument("--push", help="ignored, since a list takes both LPUSH and RPUSH")
    options = parser.parse_args()
    source = redis.Redis.from_url(options.source_url)
    target = redis.Redis.from_url(options.gateway_url)
    copied_count = failed_count = 0
    for key in source.scan_iter(options.match, count=1000):
        try:
            copy_key(source, target, key)
            copied_count += 1
        except (ValueError, redis.ResponseError) as error:
            print(f"{key!r}: {error}", file=sys.stderr)
            failed_count += 1
    print(f"copied {copied_count} keys; {failed_count} failed")
    return int(failed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
