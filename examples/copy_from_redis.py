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

# The first two are well below the limits of one command.
MAX_BATCH_ITEM_COUNT = 500
MAX_BATCH_BYTES = 4 << 20
MAX_VALUE_BYTES = 8 << 20
# Exceeds the time in which TCP or redis-py can send a command again.
IDEMPOTENCY_TIME_TO_LIVE_MS = 20 * 60 * 1000
MAX_ATTEMPT_COUNT = 5
TRANSIENT_ERRORS = ("TRYAGAIN", "ABORTED", "INDETERMINATE")

Command = tuple[str | bytes | int, ...]


def write_once(target: Any, key: bytes, *commands: Command) -> None:
    """Applies all commands to key, or none. A repeat has the same idempotency key.

    The block can reach the gateway after this process has ended. WATCH keeps it from changing what
    a later run has written.
    """
    idempotency_key = f"copy:{uuid.uuid4()}"
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        block = target.pipeline()
        try:
            block.watch(key)
            block.multi()
            block.execute_command("APPLY", "ID", idempotency_key, "PX", IDEMPOTENCY_TIME_TO_LIVE_MS)
            for command in commands:
                block.execute_command(*command)
            block.execute()
            return
        except (redis.ResponseError, redis.WatchError) as error:
            is_transient = (isinstance(error, redis.WatchError)
                            or str(error).startswith(TRANSIENT_ERRORS))
            if attempt_count == MAX_ATTEMPT_COUNT or not is_transient:
                raise
            target.connection_pool.disconnect()  # That connection accepts no further write.


def split_batches(key: bytes, items: list[tuple[bytes, ...]]) -> list[list[bytes]]:
    """Returns the arguments of each command. Raises ValueError for an item that is too large."""
    batches: list[list[bytes]] = []
    item_count = batch_bytes = 0
    for item in items:
        value_bytes = max(map(len, (key, *item)))
        if value_bytes > MAX_VALUE_BYTES:
            raise ValueError(f"a value has {value_bytes} bytes; the limit is {MAX_VALUE_BYTES}")
        item_bytes = sum(map(len, item)) + len(key)
        if (not batches or item_count == MAX_BATCH_ITEM_COUNT
                or batch_bytes + item_bytes > MAX_BATCH_BYTES):
            batches.append([])
            item_count = batch_bytes = 0
        batches[-1] += item
        item_count += 1
        batch_bytes += item_bytes
    return batches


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
    deletion: Command = ("DEL", key)
    # Every block sets the deadline, so neither an interruption nor an expiry between two blocks
    # leaves the key without it.
    expiry: list[Command] = [("PEXPIREAT", key, deadline_ms)] if deadline_ms > 0 else []
    batches = split_batches(key, items)
    write_once(target, key, deletion)  # One request cannot delete and write a very large hash.
    try:
        for index, arguments in enumerate(batches):
            # The deletion of an absent key aborts no WATCH, so a late block can follow it.
            reset = [deletion] if index == 0 else []
            write_once(target, key, *reset, (command, key, *arguments), *expiry)
    except (redis.ResponseError, redis.WatchError):
        write_once(target, key, deletion)  # A part of a hash or list would look like the whole.
        raise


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
        except (ValueError, redis.ResponseError, redis.WatchError) as error:
            print(f"{key!r}: {error}", file=sys.stderr)
            failed_count += 1
    print(f"copied {copied_count} keys; {failed_count} failed")
    return int(failed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
