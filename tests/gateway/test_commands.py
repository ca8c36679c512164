"""The behavior that has no counterpart in Redis, and the limits."""

import socket
import threading
import time

import pytest

from gateway_process import start_gateway
from resp_connection import RespConnection, encode_command


def test_prefix_and_default_select_the_consistency(connection):
    # Only a strong command takes an idempotency key.
    write = "APPLY ID level:{} INCREMENT level coins 1".format
    assert connection.run_command(write(1)) == [1]
    assert "requires strong" in connection.run_command(f"causal {write(2)}")
    assert connection.run_pipeline("CONSISTENCY", "CONSISTENCY causal", "CONSISTENCY") == [
        b"strong", "OK", b"causal"]
    assert "requires strong" in connection.run_command(write(2))
    assert connection.run_command(f"STRONG {write(2)}") == [2]
    assert "requires strong" in connection.run_pipeline("MULTI", write(3), "EXEC")[1]
    assert connection.run_pipeline("STRONG MULTI", write(3), "EXEC")[-1] == [[3]]


def test_only_the_same_deadline_option_can_be_repeated(connection, key):
    assert connection.run_pipeline(
        f"SET {key} a EX 10 ex 2000", f"SET {key} b KEEPTTL KEEPTTL") == ["OK", "OK"]
    assert connection.run_command(f"TTL {key}") > 1000
    assert "syntax" in connection.run_command(f"SET {key} c EX 10 PX 10")
    assert connection.run_pipeline(f"GETEX {key} PERSIST PERSIST", f"TTL {key}") == [b"b", -1]


def test_causal_command_keeps_no_stale_deadline_under_strong_only_fields(connection):
    assert connection.run_pipeline("CAUSAL SET text:1 a", "CAUSAL GET text:1") == ["OK", b"a"]
    connection.run_pipeline("EXPIRE text:1 100", "HSET hash:1 a 1", "EXPIRE hash:1 100")
    assert connection.run_pipeline("CAUSAL SET text:1 b", "TTL text:1") == ["OK", -1]
    assert connection.run_pipeline(
        "CAUSAL HDEL hash:1 a", "CAUSAL HSET hash:1 b 1", "TTL hash:1") == [1, 1, -1]


@pytest.mark.parametrize("write", ["HSET {} a 1", "INCR {}", "RPUSH {} a", "SADD {} a"])
def test_apply_delete_of_the_last_field_removes_the_deadline(connection, key, write):
    assert connection.run_pipeline(
        f"HSET {key} a 1 b 1", f"EXPIRE {key} 1000", f"APPLY DELETE {key} a",
        f"APPLY DELETE {key} b SET {key} c 1")[2:] == [["OK"], ["OK", "OK"]]
    assert connection.run_command(f"TTL {key}") > 0
    assert connection.run_pipeline(f"APPLY ID {key} IFEXISTS {key} c DELETE {key} c",
                                   write.format(key), f"TTL {key}") == [["OK", "OK"], 1, -1]


@pytest.mark.parametrize("command", ["DEL", "UNLINK", "PERSIST"])
def test_deadline_that_a_native_client_left_can_be_removed(cluster, connection, key, command):
    connection.run_pipeline(f"HSET {key} a 1", f"EXPIRE {key} 1000")
    cluster.run_client_command("delete", key, "a")
    assert connection.run_pipeline(f"{command} {key}", f"HSET {key} b 1",
                                   f"TTL {key}") == [0, 1, -1]


@pytest.mark.parametrize("commands", [["APPLY PEXPIRE {0} 0", "HSET {0} price 2"],
                                      ["MULTI", "APPLY PEXPIRE {0} 0", "HSET {0} price 2", "EXEC"],
                                      ["APPLY PEXPIRE {0} 0 SET {0} price 2"]])
def test_write_behind_a_time_to_live_of_zero_creates_a_new_record(connection, key, commands):
    connection.run_command(f"HSET {key} price 1 seller a")
    connection.run_pipeline(*(command.format(key) for command in commands))
    assert connection.run_pipeline(f"HGETALL {key}", f"TTL {key}") == [[b"price", b"2"], -1]


@pytest.mark.parametrize("command, last_error", [
    ("DISCARD now", "EXECABORT"), ("MULTI now", "EXECABORT"), ("WATCH", "EXECABORT"),
    ("EXEC now", "ERR EXEC without MULTI"), ("STRONG EXEC", "ERR EXEC without MULTI")])
def test_malformed_transaction_command_aborts_its_block(connection, key, command, last_error):
    *_, error, last_reply, count = connection.run_pipeline("MULTI", f"SET {key} sword", command,
                                                           "EXEC", f"EXISTS {key}")
    assert error.startswith("EXECABORT" if "EXEC" in command else "ERR wrong number")
    assert last_reply.startswith(last_error)
    assert count == 0


def test_causal_commands_span_shards(connection):
    assert connection.run_pipeline(
        "CAUSAL MSET span:a 1 span:b 2 span:c 3 span:d 4 span:e 5",
        "CAUSAL MGET span:e span:d span:absent span:c span:b span:a"
    ) == ["OK", [b"5", b"4", None, b"3", b"2", b"1"]]


def test_relative_deadline_expires_the_key(connection):
    replies = connection.run_pipeline(
        "SETEX ttl:1 1000 a", "TTL ttl:1", "PSETEX ttl:2 1000000 a", "PTTL ttl:2", "SET ttl:3 a",
        "TTL ttl:3", "PEXPIRE ttl:3 50")
    assert 970 <= replies[1] <= 1000 and 970_000 <= replies[3] <= 1_000_000
    assert replies[5:] == [-1, 1]
    time.sleep(0.1)
    assert connection.run_pipeline("GET ttl:3", "TTL ttl:3") == [None, -2]


def test_native_and_redis_clients_share_fields(cluster, connection):
    cluster.run_client_command("set", "shared:1", "name", "ada")
    cluster.run_client_command("append", "shared:1", "log", "joined", "10")
    assert connection.run_command("HGETALL shared:1") == [b"log", [b"joined"], b"name", b"ada"]
    connection.run_command("HINCRBY shared:1 gems 7")
    assert cluster.run_client_command("get", "shared:1", "gems") == "7\n"


def test_rename_loses_no_part_of_a_record(connection, key):
    connection.run_pipeline(f"APPLY SET {key} name ada APPEND {key} log 9 a",
                            ["APPLY", "SET", f"{key}:mixed", "", 1, "SET", f"{key}:mixed", "a", 2],
                            ["SADD", f"{key}:large", *range(4001)])
    for source, error in ((key, "native"), (f"{key}:mixed", "native"), (f"{key}:large", "4000")):
        assert error in connection.run_command(f"RENAME {source} {key}:new")
        assert connection.run_pipeline(f"EXISTS {source}", f"EXISTS {key}:new") == [1, 0]
    assert connection.run_pipeline(f"SREM {key}:large 0", f"RENAME {key}:large {key}:new",
                                   f"SCARD {key}:new") == [1, "OK", 4000]


def test_apply_runs_every_operation(connection):
    assert connection.run_command(
        "APPLY IFNORECORD apply:1 SET apply:1 a x SET apply:1 b y IFRECORD apply:1 DELETE apply:1 b"
        " IFEXISTS apply:1 a IFABSENT apply:1 b IFEQUAL apply:1 a x PEXPIRE apply:1 100000"
    ) == ["OK"] * 9
    assert connection.run_command(
        "APPLY INCREMENT apply:1 n 4 APPEND apply:1 log 2 p APPEND apply:1 log 2 q"
        " APPEND apply:1 log 2 r GET apply:1 a GETTAIL apply:1 log 5 GETPREFIX apply:1 n"
    ) == [4, 1, 2, 2, b"x", [b"q", b"r"], [b"n", b"4"]]
    assert connection.run_command(
        "APPLY DELETERECORD apply:2 IFATLEAST apply:1 n 4 IFATMOST apply:1 n 3"
    ) == "CONDITIONFAILED operation 3"
    assert connection.run_command("TTL apply:1") > 0


@pytest.mark.parametrize("seller", [f"seller:{index}" for index in range(6)])
def test_idempotency_key_applies_a_trade_once(connection, seller):
    buyer = f"buyer:{seller}"
    trade = (f"INCREMENT {buyer} coins -5 IFEXISTS {seller} item:1"
             f" DELETE {seller} item:1 SET {buyer} item:1 sword")
    early_trade, order = f"APPLY ID early:{seller} {trade}", f"APPLY ID order:{seller}"
    assert connection.run_command(early_trade) == "CONDITIONFAILED operation 2"
    connection.run_command(f"APPLY ID drop:{seller} SET {seller} item:1 sword")
    assert connection.run_command(early_trade) == "CONDITIONFAILED operation 2"
    assert connection.run_pipeline(*[f"{order} {trade}"] * 6) == [[-5, "OK", "OK", "OK"]] * 6
    assert connection.run_command(f"{order} NX {trade}").startswith("DUPLICATE")
    assert "DUPLICATE" in connection.run_pipeline(
        "MULTI", "INCR unused", f"{order} {trade}", "EXEC")[-1]
    assert connection.run_command(f"HGET {buyer} coins") == b"-5"


def test_transactions_across_shards_are_atomic(gateway, connection):
    accounts = [f"account:{index}" for index in range(8)]
    outcomes = []

    def transfer_coins(offset):
        with RespConnection(gateway.port) as writer:
            for index in range(40):
                outcomes.append(writer.run_pipeline(
                    "MULTI", f"DECR {accounts[index % 8]}",
                    f"INCR {accounts[(index * 3 + offset) % 8]}", "EXEC")[-1])

    threads = [threading.Thread(target=transfer_coins, args=[offset]) for offset in (1, 2, 3)]
    for thread in threads:
        thread.start()
    snapshots = connection.run_pipeline(*[["MGET", *accounts]] * 100)
    for thread in threads:
        thread.join()
    for balances in [*snapshots, connection.run_command(["MGET", *accounts])]:
        assert sum(int(balance or 0) for balance in balances) == 0
    assert [len(outcome) for outcome in outcomes] == [2] * 120


def test_contended_pipelines_apply_every_command_once_and_in_order(gateway):
    commands = [f"INCR contended:{index % 10}" for index in range(200)]
    writers = [RespConnection(gateway.port) for _ in range(4)]
    for writer in writers:
        writer.send_commands(*commands)
    sums = []
    for writer in writers:
        with writer:
            replies = [writer.read_reply() for _ in commands]
        assert all(earlier < later for earlier, later in zip(replies, replies[10:]))
        sums += replies
    assert sorted(sums) == sorted(list(range(1, 81)) * 10)


@pytest.mark.parametrize("command, expected_text", [
    ("XADD a * b c", "COMMAND LIST"),
    (["x\r\n+OK"], r'"x\r\n+OK"'),
    ("CAUSAL", "wrong number of arguments"),
    ("CAUSAL STRONG GET a", "only one"),
    ("APPLY ID 1", "wrong number of arguments"),
    ("CAUSAL APPLY ID 1 SET a b c", "requires strong"),
    ("APPLY SET a b", "takes 3 arguments"),
    ("APPLY FLY a", "unknown APPLY operation"),
    (["HSET", "a", "", "b"], "reserved"),
    (["GET", ""], "key has 0 bytes"),
    (["GET", "k" * 1025], "key has 1025 bytes"),
    (["SET", "a", b"v" * (2**23 + 1)], "value has 8388609 bytes"),
    (["MGET", *range(3000)], "the limit is 4096"),
    ("SESSION IMPORT x", "not a session token"),
    ("SELECT 16", "out of range"),
    ("HELLO 4", "NOPROTO"),
    ("AUTH secret", "no passwords"),
    ("EXEC", "without MULTI"),
], ids=lambda value: str(value)[:30])
def test_refused_command_keeps_the_connection(connection, command, expected_text):
    error, pong = connection.run_pipeline(command, "PING")
    assert expected_text in error
    assert pong == "PONG"


def test_oversized_transaction_applies_nothing(connection):
    replies = connection.run_pipeline("MULTI", *["SET oversized:1 a"] * 2100, "EXEC")
    assert "exceeds 4096 operations" in replies[-2]
    assert replies[-1].startswith("EXECABORT")
    assert connection.run_command("EXISTS oversized:1") == 0


def test_long_pipeline_of_large_values_is_answered_in_order(connection):
    value = bytes(range(256)) * 16384
    assert connection.run_command(["SET", "large:1", value]) == "OK"
    commands = ["GET large:1"] * 20 + ["PING", "INCR large:counter"] * 1000 + ["QUIT"]
    replies = connection.run_pipeline(*commands)
    assert all(reply == value for reply in replies[:20])
    assert replies[21::2] == list(range(1, 1001))
    assert connection.reader.read() == b""


def test_protocol_error_follows_earlier_replies_and_closes(connection):
    connection.socket.sendall(b'set inline:1 "a b"\r\n\r\nGET inline:1\n*1\r\n?\r\n'
                              + encode_command("DEL", "inline:1"))
    assert [connection.read_reply() for _ in range(2)] == ["OK", b"a b"]
    assert connection.read_reply().startswith("ERR Protocol error")
    assert connection.reader.read() == b""


def test_transaction_refuses_a_session_flush(connection):
    replies = connection.run_pipeline("MULTI", "SESSION FLUSH", "EXEC")
    assert "not allowed inside a transaction" in replies[1]
    assert replies[2].startswith("EXECABORT")


def test_session_token_continues_on_another_gateway(cluster, connection):
    written, token = connection.run_pipeline("CAUSAL HSET token:1 position 9", "SESSION EXPORT")
    assert written == 1
    with start_gateway(cluster) as other, RespConnection(other.port) as successor:
        assert successor.run_pipeline(
            ["SESSION", "IMPORT", token], "CAUSAL HGET token:1 position", "WAIT 1 0"
        ) == ["OK", b"9", 1]


@pytest.mark.parametrize("command_count", [1, 3000])
def test_commands_before_a_half_close_are_answered(connection, key, command_count):
    connection.socket.sendall(f"INCR {key}\n".encode() * command_count + b"*2\r\n$4\r\nINCR")
    connection.socket.shutdown(socket.SHUT_WR)
    assert connection.reader.read() == b"".join(
        b":%d\r\n" % (index + 1) for index in range(command_count))


def test_large_replies_follow_a_half_close(connection, key):
    value = b"v" * 2**23
    connection.send_commands(["SET", key, value], *[f"GET {key}"] * 10)
    connection.socket.shutdown(socket.SHUT_WR)
    assert [connection.read_reply() for _ in range(11)] == ["OK", *[value] * 10]
    assert connection.reader.read() == b""


def test_option_limits_connections(cluster):
    with (start_gateway(cluster, "--max-connections", "1") as strict,
          RespConnection(strict.port) as first):
        assert first.run_command("PING") == "PONG"
        with RespConnection(strict.port) as second:
            assert second.read_reply() == "ERR max number of clients reached"
