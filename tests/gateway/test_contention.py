"""Every command gets its turn on a record that another gateway writes continuously."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from resp_connection import Error, RespConnection
from stock_client import wait_until

# Each attempt takes 20 round trips, so a write of another connection precedes its commit.
SCRIPT = "for i = 1, 20 do redis.call('GET', KEYS[1]) end return redis.call('INCR', KEYS[2])"


@pytest.mark.parametrize("writes", [["INCR {0}"], ["MULTI", "INCR {0}", "INCR {1}", "EXEC"]],
                         ids=["plain", "transaction"])
@pytest.mark.parametrize("kind", ["script", "watched_block", "list_move"])
def test_command_completes_beside_continuous_writes(connection, second_gateway, key, kind, writes):
    hot_key, other_key = f"{{0}}{key}", f"{{2}}{key}"
    if kind == "list_move":
        writes = [write.replace("INCR {0}", "RPUSH {0} job") for write in writes]
    commands = {
        "script": [["EVAL", SCRIPT, 2, hot_key, f"{other_key}:count"]],
        "watched_block": [f"WATCH {key}", "MULTI", f"SINTER {key}",
                          *[f"GET {hot_key}"] * 20, f"INCR {other_key}", "EXEC"],
        "list_move": ["MULTI", f"BLMOVE {hot_key} {key} LEFT LEFT 0",
                      *[f"LLEN {hot_key}"] * 20, "EXEC"],
    }[kind]
    stop_event = threading.Event()

    def repeat_writes():
        with RespConnection(second_gateway.port) as writer:
            while not stop_event.is_set():
                replies = writer.run_pipeline(
                    *[write.format(hot_key, other_key) for write in writes] * 50)
                assert not any(isinstance(reply, Error) for reply in replies), replies

    with ThreadPoolExecutor(8) as executor:
        writers = [executor.submit(repeat_writes) for _ in range(8)]
        try:
            wait_until(lambda: connection.run_command(["EXISTS", hot_key]))
            for _ in range(3):
                replies = connection.run_pipeline(*commands)
                assert not any(isinstance(reply, Error) for reply in replies), replies
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
