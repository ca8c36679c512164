import select

import pytest

from gateway_process import start_gateway
from resp_connection import NULL_ARRAY, RespConnection


def run_block(connection, *commands):
    return connection.run_pipeline("MULTI", *commands, "EXEC")[-1]


@pytest.mark.parametrize("writes", [["SET {} 2"], ["SET {} 1"], ["INCR {}", "DECR {}"], ["DEL {}"],
                                    ["EXPIRE {} 1000"]])
def test_any_write_aborts_the_block(connection, other_connection, key, writes):
    connection.run_pipeline(f"SET {key} 1", f"WATCH {key}:a {key} {key}:b")
    other_connection.run_pipeline(*(write.format(key) for write in writes))
    connection.run_command(f"WATCH {key}")
    assert run_block(connection, f"INCR {key}:result") == NULL_ARRAY
    assert run_block(connection, f"INCR {key}:result") == [1]


def test_key_that_was_created_and_deleted_aborts_a_read(connection, other_connection, key):
    connection.run_command(f"WATCH {key}")
    other_connection.run_pipeline(f"HSET {key} a 1", f"DEL {key}")
    assert run_block(connection, "PING") == NULL_ARRAY


@pytest.mark.parametrize("command", ["DEL {}", "UNLINK {}", "PERSIST {}", "HDEL {} a", "GETDEL {}",
                                     "GETEX {} PERSIST"])
def test_deletion_of_an_absent_key_does_not_abort(connection, other_connection, key, command):
    connection.run_command(f"WATCH {key}")
    assert not other_connection.run_command(command.format(key))
    assert run_block(connection, f"INCR {key}") == [1]


def test_reads_and_ineffective_writes_do_not_abort(connection, other_connection, key):
    connection.run_pipeline(f"SET {key} 1", f"WATCH {key} {key}:a {key}:b")
    other_connection.run_pipeline(f"MGET {key} {key}:a {key}:b {key}:c", f"SETNX {key} 2",
                                  f"HSET {key} a 1", f"SET {{{key}}}:neighbor 1")
    assert run_block(connection, f"INCR {key}", f"GET {key}") == [2, b"2"]


@pytest.mark.parametrize("commands", [["UNWATCH"], ["MULTI", "DISCARD"], ["MULTI", "EXEC"]])
def test_watch_ends(connection, key, commands):
    connection.run_pipeline(f"WATCH {key}", *commands, f"INCR {key}")
    assert run_block(connection, f"INCR {key}") == [2]


def test_block_fails_after_a_failed_watch(connection, key):
    assert "1024" in connection.run_command(["WATCH", "k" * 2000])
    assert run_block(connection, f"INCR {key}") == NULL_ARRAY


def test_aborted_block_leaves_its_idempotency_key_unused(default_connection, connection, key):
    block = [f"APPLY ID {key}", f"HINCRBY {key} coins 5"]
    default_connection.run_command(f"WATCH {key}")
    connection.run_command(f"HSET {key} name ada")
    assert run_block(default_connection, *block) == NULL_ARRAY
    for _ in range(2):
        default_connection.run_command(f"WATCH {key}")
        assert run_block(default_connection, *block) == [[], 5]
    for opened in (connection, default_connection):
        opened.run_command(f"WATCH {key}")
        assert "needs an idempotency key" in run_block(opened, block[1])


@pytest.mark.parametrize("is_watched, command, expected_database", [
    (True, "GET {key}", b"1"), (False, "LPUSH {key} a", b"1"), (False, "SET {key} 2 EX 0", b"1"),
    (False, "GET {key}", b"2"), (False, "PING", b"2"), (False, "KEYS {key}", b"2")])
def test_select_of_a_block_takes_effect_only_if_the_block_runs(
        connection, other_connection, key, is_watched, command, expected_database):
    other_connection.run_pipeline("SELECT 2", f"SET {key} 2", "SELECT 1", f"SET {key} 1")
    connection.run_pipeline("SELECT 1", *[f"WATCH {key}"] * is_watched)
    other_connection.run_command(f"SET {key} 1")
    replies = connection.run_pipeline("MULTI", "SELECT 2", command.format(key=key), "EXEC",
                                      f"GET {key}")
    assert replies[-1] == expected_database
    assert connection.run_command(f"GET {key}") == expected_database


def test_select_of_a_refused_block_has_no_effect(connection, default_connection, key):
    connection.run_command(f"SET {key} 0")
    replies = default_connection.run_pipeline("MULTI", "SELECT 2", f"SET {key} 2", "EXEC",
                                              f"GET {key}")
    assert "needs an idempotency key" in replies[-2]
    assert replies[-1] == b"0"


def test_conflicts_on_an_unwatched_key_do_not_reply_null(cluster, other_connection, key):
    script = "while true do redis.call('GET', KEYS[1]) end"
    with (start_gateway(cluster, "--script-timeout-ms", "500") as gateway,
          RespConnection(gateway.port) as connection):
        connection.run_pipeline(f"WATCH {key}:private", "MULTI", ["EVAL", script, 1, key])
        connection.send_commands("EXEC")
        while not select.select([connection.socket], [], [], 0)[0]:
            other_connection.run_command(f"INCR {key}")
        assert "--script-timeout-ms" in str(connection.read_reply())


def test_block_reports_its_first_failed_operation_on_any_shard(connection, key):
    for index in range(16):
        conditions = [f"IFEXISTS {key}:{(index + offset) % 16} coins" for offset in range(8)]
        connection.run_command(f"WATCH {key}")
        reply = run_block(connection, f"APPLY {' '.join(conditions)} SET {key} coins 1")
        assert reply.endswith("CONDITIONFAILED operation 1")
