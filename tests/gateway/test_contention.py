"""Every command gets its turn on a record that another gateway writes continuously."""

import contextlib
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateway_process import start_gateway
from resp_connection import Error, RespConnection
from stock_client import wait_until

# Each attempt takes 20 round trips, so a write of another connection precedes its commit.
SCRIPT = "for i = 1, 20 do redis.call('GET', KEYS[1]) end return redis.call('INCR', KEYS[2])"


@contextlib.contextmanager
def repeat_writes(gateway, writes):
    """Sends writes on 8 connections without a pause, and checks that none fails."""
    stop_event = threading.Event()

    def run_writer():
        with RespConnection(gateway.port) as writer:
            while not stop_event.is_set():
                replies = writer.run_pipeline(*writes * 50)
                assert not any(isinstance(reply, Error) for reply in replies), replies

    with ThreadPoolExecutor(8) as executor:
        writers = [executor.submit(run_writer) for _ in range(8)]
        try:
            yield
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()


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
    writes = [write.format(hot_key, other_key) for write in writes]
    with repeat_writes(second_gateway, writes):
        wait_until(lambda: connection.run_command(["EXISTS", hot_key]))
        for _ in range(3):
            replies = connection.run_pipeline(*commands)
            assert not any(isinstance(reply, Error) for reply in replies), replies


@pytest.mark.parametrize("unused_keys", [
    ["{0}" + "x" * 1024], [f"{{0}}{index}" for index in range(5000)]], ids=["invalid", "many"])
def test_unused_keys_prevent_no_lease(connection, second_gateway, key, unused_keys):
    hot_keys = [f"{{0}}{key}:{index}" for index in range(8)]
    keys = hot_keys + unused_keys
    script = """for index = 1, ARGV[1] do for _ = 1, 100 do redis.call('GET', KEYS[index]) end end
                return redis.call('SET', KEYS[1], 0)"""
    with repeat_writes(second_gateway, ["MSET " + " 1 ".join(hot_keys) + " 1"]):
        wait_until(lambda: connection.run_command(["EXISTS", hot_keys[0]]))
        assert connection.run_command(["EVAL", script, len(keys), *keys, len(hot_keys)]) == "OK"


def test_slow_script_completes_beside_writes_with_a_long_timeout(connection, second_gateway, key):
    script = """local function get_time() local t = redis.call('TIME') return t[1] + t[2] / 1e6 end
                local value, deadline = redis.call('GET', KEYS[1]), get_time() + 1.5
                while get_time() < deadline do end
                return redis.call('SET', KEYS[1], value)"""
    with repeat_writes(second_gateway, [f"INCR {key}"]):
        wait_until(lambda: connection.run_command(["EXISTS", key]))
        assert connection.run_command(["EVAL", script, 1, key]) == "OK"


@pytest.fixture(scope="module")
def degraded_cluster(make_cluster):
    """The keys with the tag {2} are unavailable, and those with {0} are served."""
    started = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1")
    started.signal_nodes(signal.SIGKILL, 2)
    return started


@pytest.mark.parametrize("hot_key_count", [1, 8])
def test_unused_key_of_an_unavailable_shard_fails_no_script(degraded_cluster, key, hot_key_count):
    """With several hot keys, the gateway tries to lease all of KEYS."""
    hot_keys = [f"{{0}}{key}:{index}" for index in range(hot_key_count)]
    script = """for index = 2, #KEYS do for _ = 1, 100 do redis.call('GET', KEYS[index]) end end
                return redis.call('SET', KEYS[2], 0)"""
    with (start_gateway(degraded_cluster, "--script-timeout-ms", "60000") as gateway,
          RespConnection(gateway.port) as connection,
          repeat_writes(gateway, ["MSET " + " 1 ".join(hot_keys) + " 1"])):
        wait_until(lambda: connection.run_command(["EXISTS", hot_keys[0]]))
        assert connection.run_command(["EVAL", script, hot_key_count + 1, "{2}", *hot_keys]) == "OK"


def test_failed_script_fails_none_that_waits_for_its_turn(degraded_cluster):
    script = "for _, key in ipairs(KEYS) do redis.call('INCR', key) end return 1"
    with (start_gateway(degraded_cluster) as gateway, RespConnection(gateway.port) as failing,
          RespConnection(gateway.port) as waiting):
        failing.send_commands("PING", ["EVAL", script, 2, "{0}total", "{2}"])
        assert failing.read_reply() == "PONG"
        for _ in range(5):  # Each is an iteration of the gateway's loop.
            waiting.run_command("PING")
        assert waiting.run_command(["EVAL", script, 1, "{0}total"]) == 1
        assert failing.read_reply().startswith("TRYAGAIN")
        assert waiting.run_command("GET {0}total") == b"1"


def test_only_the_first_waiters_of_a_failed_script_run_without_a_turn(degraded_cluster):
    script = """for _, key in ipairs(KEYS) do redis.call('INCR', key) end
                return redis.call('GET', KEYS[1])"""
    with (start_gateway(degraded_cluster, "--timeout-ms", "10000") as gateway,
          contextlib.ExitStack() as stack):
        failing, *waiters = (stack.enter_context(RespConnection(gateway.port)) for _ in range(61))
        for client in (failing, *waiters):
            keys = ["{0}turn", "{2}"] if client is failing else ["{0}turn"]
            client.send_commands("PING", ["EVAL", script, len(keys), *keys])
            assert client.read_reply() == "PONG"
        assert failing.read_reply().startswith("TRYAGAIN")
        counts = [int(waiter.read_reply()) for waiter in waiters]
        assert counts[16:] == list(range(17, 61))
