"""EVAL, EVALSHA and SCRIPT. test_differential.py compares their replies with those of Redis."""

import concurrent.futures
import hashlib
import pathlib

import pytest

from gateway_process import start_gateway
from resp_connection import Error, RespConnection

PURCHASE = """
local coins = tonumber(redis.call('HGET', KEYS[1], 'coins') or 0)
if coins < 30 then error('insufficient coins') end
redis.call('HSET', KEYS[1], 'coins', coins - 30)
return {coins - 30, redis.call('HINCRBY', KEYS[2], 'coins', 30)}
"""
TRANSFER = """
local left, right = unpack(redis.call('MGET', KEYS[1], KEYS[2]))
redis.call('SET', KEYS[1], left - 1)
redis.call('SET', KEYS[2], right + 1)
return right + 1
"""


def test_failed_script_has_no_effect(connection, key):
    script = "redis.call('SET', KEYS[1], 'a') redis.call('INCR', KEYS[1])"
    assert "not an integer" in connection.run_command(["EVAL", script, 1, key])
    block = connection.run_pipeline("MULTI", f"SET {key}:2 a", ["EVAL", script, 1, key], "EXEC")
    assert block[-1].startswith("EXECABORT")
    assert connection.run_command(f"EXISTS {key} {key}:2") == 0


def test_scripts_are_serializable_across_gateways_and_shards(gateway, second_gateway, connection):
    keys = [f"account:{index}" for index in range(4)]
    connection.run_command(["MSET", *(word for key in keys for word in (key, 0))])
    audit = "local sum = 0 for i = 1, 4 do sum = sum + redis.call('GET', KEYS[i]) end return sum"

    def run_transfers(index):
        with RespConnection((gateway, second_gateway)[index % 2].port) as opened:
            return [opened.run_pipeline(["EVAL", TRANSFER, 2, keys[1 + index % 3], keys[0]],
                                        ["EVAL_RO", audit, 4, *keys]) for _ in range(15)]

    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        replies = sum(pool.map(run_transfers, range(6)), [])
    assert sorted(replies) == [[count, 0] for count in range(1, 91)]


def test_only_a_script_that_writes_needs_an_idempotency_key(default_connection, key):
    run_command = default_connection.run_command
    assert run_command(["EVAL", "return redis.call('EXISTS', KEYS[1])", 1, key]) == 0
    write = ["EVAL", "pcall(redis.pcall, 'INCR', KEYS[1]) return 7", 1, key]
    assert "needs an idempotency key" in run_command(write)
    assert [run_command(["APPLY", "ID", key, *write]) for _ in range(2)] == [7, 7]
    assert run_command(f"GET {key}") == b"1"


@pytest.mark.parametrize("call", ["'HINCRBY', KEYS[1], 'coins', 1", "'DEL', KEYS[1]",
                                  "'SET', KEYS[1], 'a'", "'EXPIRE', KEYS[1], 100"])
def test_plain_script_cannot_change_a_strong_only_field(connection, key, call):
    connection.run_command(f"APPLY ID {key} SET {key} coins 5")
    script = f"redis.call('SET', KEYS[2], 'a') redis.pcall({call})"
    assert "strong-only" in connection.run_command(["EVAL", script, 2, key, f"{key}:2"])
    assert connection.run_pipeline(f"HGET {key} coins", f"TTL {key}", f"EXISTS {key}:2") == [
        b"5", -1, 0]


@pytest.mark.parametrize("uses_block", [False, True])
def test_resend_gets_the_first_reply(default_connection, other_connection, key, uses_block):
    def make_purchase(order, *options):
        claim = ["APPLY", "ID", f"{key}:{order}", *options]
        script = ["EVAL", PURCHASE, 2, key, f"{key}:shop"]
        return ["MULTI", claim, script, "EXEC"] if uses_block else [claim + script]

    run_pipeline = default_connection.run_pipeline
    refusal = run_pipeline(*make_purchase(1))
    assert "insufficient coins" in refusal[-1]
    run_pipeline(f"APPLY ID {key}:gift INCREMENT {key} coins 100")
    assert run_pipeline(*make_purchase(1)) == refusal
    other_connection.send_commands(*make_purchase(2))
    replies = run_pipeline(*make_purchase(2))
    assert replies[-1] == ([[], [70, 30]] if uses_block else [70, 30])
    assert [other_connection.read_reply() for _ in replies] == replies
    assert "DUPLICATE" in run_pipeline(*make_purchase(2, "NX"))[-1]
    for command in (["EVAL", "return 1", 0], ["SET", key, "a", "b"]):
        assert run_pipeline(["APPLY", "ID", f"{key}:1", *command])[0].endswith("which failed")
        assert run_pipeline(["APPLY", "ID", f"{key}:2", *command])[0].startswith("DUPLICATE")
    assert run_pipeline(f"HGETALL {key}") == [[b"coins", b"70"]]


def test_noscript_leaves_the_idempotency_key_unused(connection, key):
    script = "return redis.call('INCRBY', KEYS[1], 3)"
    by_hash = ["APPLY", "ID", key, "EVALSHA", hashlib.sha1(script.encode()).hexdigest(), 1, key]
    assert connection.run_command(by_hash).startswith("NOSCRIPT")
    assert connection.run_pipeline(["APPLY", "ID", key, "EVAL", script, 1, key], by_hash) == [3, 3]


def test_loaded_script_runs_on_every_gateway(connection, other_connection):
    sha1 = connection.run_command(["SCRIPT", "LOAD", "return 'loaded'"])
    assert other_connection.run_pipeline(["EVALSHA", sha1.upper(), 0], "SCRIPT FLUSH",
                                         ["SCRIPT", "EXISTS", sha1]) == [b"loaded", "OK", [0]]
    assert "Error compiling" in connection.run_command(["SCRIPT", "LOAD", "return ("])


def test_script_flush_is_a_write(default_connection, other_connection, key):
    run_command = default_connection.run_command
    assert run_command(f"APPLY ID {key} SCRIPT FLUSH") == "OK"
    sha1 = run_command(["SCRIPT", "LOAD", "return 'kept'"])
    assert "needs an idempotency key" in run_command("SCRIPT FLUSH")
    assert run_command(f"APPLY ID {key} SCRIPT FLUSH") == "OK"
    assert other_connection.run_command(["EVALSHA", sha1, 0]) == b"kept"


@pytest.mark.parametrize("script, expected_error", [
    *((f"return {name}", "nonexistent global")
      for name in ("io", "os", "debug", "require", "dofile", "loadfile", "load")),
    ("leak = 1", "readonly table"),
    ("\x1bLua", "bytecode"),
    (r"assert(loadstring('\27Lua'))", "bytecode"),
    ("local cycle = {} cycle[1] = cycle return cycle", "nested too deeply"),
    ("redis.call('MULTI')", "not allowed from script"),
    ("redis.call('EVAL', 'return 1', 0)", "not allowed from script"),
    ("redis.call('SET', 'idempotency:v2:order', 1)", "reserved"),
    ("pcall(string.rep, 'x', 2^30) return 1", "OOM"),
    ("for i = 1, 5000 do redis.call('SET', 'many:' .. i, i) end", "exceeds 4096 operations"),
])
def test_script_is_refused(connection, script, expected_error):
    error, result = connection.run_pipeline(["EVAL", script, 0], ["EVAL", "return 1", 0])
    assert isinstance(error, Error) and expected_error in error and result == 1


def test_json_encoder_cannot_exhaust_the_memory(connection):
    # Its output would take 400 MiB, and the error for the function would precede any Lua string.
    script = ("local text, items = string.rep('x', 2^20), {} "
              "for index = 1, 400 do items[index] = text end "
              "items[401] = type return cjson.encode(items)")
    assert connection.run_command(["EVAL", script, 0]).startswith("OOM")


def test_largest_messages_fit_a_script_process(connection, key):
    value = b"v" * (7 << 20)
    script = "redis.call('MSET', KEYS[1], ARGV[1], KEYS[2], ARGV[1]) return {ARGV[1], ARGV[1]}"
    for command in (["EVAL", "return #cjson.encode(ARGV[1])", 0, value],
                    ["EVAL", script, 2, key, f"{key}:2", value],
                    ["EVAL", "return redis.call('MGET', KEYS[1], KEYS[1])", 1, key]):
        assert connection.run_command(command) in (len(value) + 2, [value, value])


def test_script_leaves_no_state(connection):
    for _ in range(20):
        assert connection.run_command(
            ["EVAL", "local size = string.len('a') string.len = nil return size", 0]) == 1


def test_timeout_stops_a_script(cluster, key):
    with start_gateway(cluster, "--script-timeout-ms", "200") as gateway:
        for loop in ("while true do pcall(function() while true do end end) end",
                     "string.rep('a', 500):find(string.rep('a-', 20) .. 'b')"):
            with RespConnection(gateway.port) as connection:
                reply, later_reply = connection.run_pipeline(
                    ["EVAL", f"redis.call('INCR', KEYS[1]) {loop}", 1, key], f"INCR {key}")
            assert "--script-timeout-ms=200" in reply
            assert later_reply.startswith("ABORTED")
        with RespConnection(gateway.port) as connection:
            assert connection.run_command(f"EXISTS {key}") == 0


def test_running_script_delays_no_other_connection(cluster, key):
    with (start_gateway(cluster, "--script-timeout-ms", "600000", expected_status=-9) as gateway,
          RespConnection(gateway.port) as busy, RespConnection(gateway.port) as connection):
        busy.send_commands(["EVAL", "return 1", 0], ["EVAL", "while true do end", 1, key])
        assert busy.read_reply() == 1
        assert connection.run_pipeline(f"INCR {key}", ["EVAL", "return 2", 0]) == [1, 2]
        statuses = [status for status in map(read_status, pathlib.Path("/proc").glob("*/status"))
                    if f"PPid:\t{gateway.process.pid}\n" in status]
        gateway.process.kill()
        assert statuses and all("Seccomp:\t2" in status for status in statuses)


def read_status(path):
    try:
        return path.read_text()
    except OSError:
        return ""


def test_script_workers_draw_different_random_numbers(cluster):
    def draw_numbers():
        with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
            return connection.run_command(
                ["EVAL", "return {math.random(2^30), math.random(2^30)}", 0])

    assert draw_numbers() != draw_numbers()


def test_repeat_in_the_other_protocol_gets_the_first_reply(connection, other_connection, key):
    other_connection.run_command("HELLO 3")
    script = "return {redis.call('INCR', KEYS[1]), false, 'text', {ok='OK'}}"
    for count, connections in enumerate([(connection, other_connection),
                                         (other_connection, connection)], 1):
        command = ["APPLY", "ID", f"{key}:{count}", "EVAL", script, 1, key]
        for sender in connections:
            null = None if sender is connection else Ellipsis
            assert sender.run_command(command) == [count, null, b"text", "OK"]


# Each of its reads takes a round trip.
WAIT_FUNCTION = """
local function get_time() local time = redis.call('TIME') return time[1] + time[2] / 1e6 end
local function wait(seconds)
  local deadline = get_time() + seconds
  while get_time() < deadline do redis.call('GET', KEYS[1]) end
end
"""


@pytest.mark.parametrize("write", ["'SET', KEYS[1], 'owner', 'PX', 600000",
                                   "'SET', KEYS[1], 'owner', 'XX', 'PX', 600000",
                                   "'PEXPIRE', KEYS[1], 600000", "'GETEX', KEYS[1], 'EX', 600"])
def test_script_stores_the_deadline_that_it_reads(connection, key, write):
    script = WAIT_FUNCTION + f"""
        redis.call({write})
        local deadline = redis.call('PEXPIRETIME', KEYS[1])
        wait(0.05)
        return {{deadline, redis.call('PEXPIRETIME', KEYS[1])}}"""
    _, deadlines, stored_deadline = connection.run_pipeline(
        f"SET {key} 1", ["EVAL", script, 1, key], f"PEXPIRETIME {key}")
    assert deadlines == [stored_deadline] * 2 and stored_deadline > 0


def test_script_makes_no_deadline_later_with_lt(connection, key):
    script = WAIT_FUNCTION + """
        redis.call('PEXPIRE', KEYS[1], redis.call('PTTL', KEYS[1]) - 100, 'LT')
        wait(0.3)"""
    _, deadline, reply, stored_deadline = connection.run_pipeline(
        f"SET {key} 1 EX 600", f"PEXPIRETIME {key}", ["EVAL", script, 1, key], f"PEXPIRETIME {key}")
    assert reply is None and 0 < stored_deadline <= deadline


def test_watched_block_stores_the_deadlines_that_it_reads(connection, key):
    keys = [f"{key}:{index}" for index in range(20)]
    writes = [f"SET {name} 1 EX {600 + index}" for index, name in enumerate(keys)]
    reads = [f"PEXPIRETIME {name}" for name in keys]
    replies = connection.run_pipeline(f"WATCH {key}", "MULTI", *writes, *reads, "EXEC")[-1]
    assert replies == ["OK"] * len(keys) + connection.run_pipeline(*reads)


@pytest.mark.parametrize("move", ["'RENAME', KEYS[2], KEYS[3]",
                                  "'LMOVE', KEYS[2], KEYS[2], 'LEFT', 'RIGHT'"])
def test_script_keeps_a_key_whose_deadline_passes_while_it_runs(connection, key, move):
    script = WAIT_FUNCTION + f"""
        redis.call('RPUSH', KEYS[2], 'job')
        redis.call('PEXPIRE', KEYS[2], 20)
        wait(0.1)
        redis.call({move})
        return redis.call('PERSIST', KEYS[2]) + redis.call('PERSIST', KEYS[3])"""
    keys = [f"{key}:source", f"{key}:target"]
    assert connection.run_pipeline(["EVAL", script, 3, key, *keys], ["EXISTS", *keys]) == [1, 1]


@pytest.mark.parametrize("error", ["redis.error_reply('WRONGTYPE sold')",
                                   "redis.pcall('LPOP', KEYS[1])"])
def test_script_that_returns_an_error_has_no_effect(connection, key, error):
    script = f"redis.call('SET', KEYS[1], 1) return {error}"
    assert connection.run_command(["EVAL", script, 1, key]).startswith("WRONGTYPE")
    assert connection.run_command(["GET", key]) is None
