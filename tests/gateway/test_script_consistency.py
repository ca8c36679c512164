"""A script that has read a state which never existed runs again, whatever that state causes."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateway_process import start_gateway
from resp_connection import RespConnection

# The first two keys are on different shards, and always equal. The reads of the third give the
# writer time to change both.
SCRIPT = """local first = redis.call('GET', KEYS[1])
for _ = 1, 20 do redis.call('GET', KEYS[3]) end
if redis.call('GET', KEYS[2]) ~= first then REACTION end
return 1"""


@pytest.mark.parametrize("reaction", [
    "while true do end", "while true do redis.call('GET', KEYS[3]) end",
    "local text = string.rep('x', 2^30)", "error('unequal')", "redis.call('SET', KEYS[2], 0)",
], ids=["loop", "loop_with_calls", "memory", "error", "write_without_key"])
def test_impossible_state_has_no_visible_effect(cluster, connection, key, reaction):
    keys = [f"{{0}}{key}", f"{{2}}{key}", f"{{2}}{key}:other"]
    stop_event = threading.Event()

    def write_keys():
        while not stop_event.is_set():
            connection.run_pipeline("MULTI", f"INCR {keys[0]}", f"INCR {keys[1]}", "EXEC")

    with (start_gateway(cluster, "--script-timeout-ms", "5000", at_least_once=False) as gateway,
          RespConnection(gateway.port) as reader, ThreadPoolExecutor(1) as executor):
        writer = executor.submit(write_keys)
        try:
            for _ in range(3):
                assert reader.run_command(
                    ["EVAL", SCRIPT.replace("REACTION", reaction), len(keys), *keys]) == 1
        finally:
            stop_event.set()
        writer.result()
