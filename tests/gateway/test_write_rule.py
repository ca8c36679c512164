"""Which writes need an idempotency key, and what a failed one reports."""

import re
import signal

import pytest

from cluster_fixtures import reserve_ports
from gateway_process import count_requests, start_gateway
from resp_connection import Error, RespConnection
from stock_client import open_stock_client, wait_until

# Every command that can write. Each is valid on an absent key.
WRITES = [
    "SET {} a", "SETNX {} a", "SETEX {} 9 a", "PSETEX {} 9000 a", "GETSET {} a", "GETDEL {}",
    "GETEX {} EX 9", "GETEX {} PERSIST", "MSET {} a", "MSETNX {} a", "INCR {}", "INCRBY {} 1",
    "DECR {}", "DECRBY {} 1", "HSET {} a b", "HMSET {} a b", "HSETNX {} a b", "HDEL {} a",
    "HINCRBY {} a 1", "LPUSH {} a", "RPUSH {} a", "LTRIM {} 0 1", "DEL {}", "UNLINK {}",
    "EXPIRE {} 9", "PEXPIRE {} 9000", "EXPIREAT {} 1", "PEXPIREAT {} 1", "PERSIST {}",
    "APPLY SET {} a b", "APPLY DELETE {} a", "APPLY INCREMENT {} a 1", "APPLY APPEND {} a 2 b",
    "APPLY DELETERECORD {}", "APPLY PEXPIRE {} 9000", "LPUSHX {} a", "RPUSHX {} a", "LPOP {}",
    "RPOP {}", "LREM {} 0 a", "LMOVE {} a LEFT LEFT", "RPOPLPUSH {} a", "BLPOP {} 0.001",
    "BRPOP {} 0.001", "BLMOVE {} a LEFT LEFT 0.001", "BRPOPLPUSH {} a 0.001", "BZPOPMIN {} 0.001",
    "BZPOPMAX {} 0.001", "SADD {} a", "SREM {} a", "SPOP {}", "SMOVE {} a b", "SUNIONSTORE {0} {0}",
    "SINTERSTORE {0} {0}", "SDIFFSTORE {0} {0}", "ZADD {} 1 a", "ZINCRBY {} 1 a", "ZREM {} a",
    "ZREMRANGEBYRANK {} 0 1", "ZREMRANGEBYSCORE {} 0 1", "ZREMRANGEBYLEX {} - +", "ZPOPMIN {}",
    "ZPOPMAX {}", "INCRBYFLOAT {} 0.5", "HINCRBYFLOAT {} a 0.5", "LINSERT {} AFTER a b",
    "PUBLISH {} a", "SPUBLISH {} a", "SCRIPT FLUSH", "EVAL redis.call('INCR',KEYS[1]) 1 {}"]
STRONG_ONLY_WRITES = [
    "HINCRBY {} coins -30", "HSET {} name ada coins 0", "HMSET {} item:2 axe", "HSETNX {} item: a",
    "HDEL {} item:1", "DEL other {}", "UNLINK {}", "SET {} a", "SET {} a XX", "SETEX {} 9 a",
    "MSET a 1 b 1 c 1 {} 1", "EXPIRE {} 9", "PEXPIRE {} 0", "EXPIREAT {} 1", "PERSIST {}",
    "APPLY SET other a b INCREMENT {} coins 1", "APPLY APPEND {} item:log 2 b",
    "APPLY DELETERECORD {}", "APPLY PEXPIRE {} 1", "HINCRBYFLOAT {} coins 0.5", "RENAME {} other"]


def test_default_refuses_every_write_without_a_key(default_gateway, key):
    writes = [*WRITES, "LSET {} 0 a", "RENAME {} a", "RENAMENX {} a"]
    with RespConnection(default_gateway.port) as connection:
        assert {entry[0].decode().upper() for entry in connection.run_command("COMMAND")
                if entry[2] == ["write"]} <= {write.split()[0] for write in writes}
        for write in (write.format(key) for write in writes):
            for error in connection.run_pipeline(write, f"CAUSAL {write}"):
                assert re.match("ERR .* twice.*APPLY ID.*--at-least-once", error), write
            assert isinstance(connection.run_pipeline("MULTI", write, "EXEC")[-1], Error), write
        assert connection.run_pipeline(f"EXISTS {key}", f"GETEX {key}", f"APPLY GET {key} a",
                                       f"LRANGE {key} 0 -1") == [0, None, [None], []]


def test_every_write_runs_with_a_key_or_at_least_once(default_gateway, connection, key):
    with RespConnection(default_gateway.port) as keyed:
        for index, write in enumerate(WRITES):
            reply = connection.run_command(write.format(f"{key}:plain:{index}"))
            assert not isinstance(reply, Error), write
            assert connection.run_command(f"CAUSAL {write}".format(f"{key}:{index}")) == reply
            if not write.startswith("MSETNX"):
                block = ["MULTI", f"APPLY ID {key}:{index}", write.format(f"{key}:keyed:{index}"),
                         "EXEC"]
                assert keyed.run_pipeline(*block * 2)[3::4] == [[[], reply]] * 2


def test_key_of_a_discarded_block_covers_nothing(default_gateway, key):
    with RespConnection(default_gateway.port) as connection:
        replies = connection.run_pipeline("MULTI", f"APPLY ID {key}", "DISCARD", f"INCR {key}",
                                          "MULTI", f"INCR {key}", "EXEC")
    assert "idempotency key" in replies[3] and "idempotency key" in replies[6]


def test_stock_client_cannot_charge_coins_without_a_key(library, gateway, default_gateway, key):
    for index, port in enumerate([gateway.port, default_gateway.port]):
        with open_stock_client(library, port) as run_commands:
            charge = f"HINCRBY {key} coins -30"
            assert "APPLY ID" in run_commands(charge)
            assert "APPLY ID" in run_commands(f"HSET {key} item sword", charge)
            for _ in range(2):
                assert run_commands(f"APPLY ID {key}:{index}", charge, f"HLEN {key}") == [
                    [], -30 * (index + 1), 1]


@pytest.mark.parametrize("field", ["coins", "item:1"])
def test_at_least_once_refuses_every_change_of_a_strong_only_field(connection, key, field):
    connection.run_command(f"APPLY ID {key} SET {key} {field} 100")
    for write in (write.format(key) for write in STRONG_ONLY_WRITES):
        replies = connection.run_pipeline(write, f"CAUSAL {write}",
                                          "MULTI", f"HSET {key} position 1", write, "EXEC")
        for error in replies[:2] + replies[-1:]:
            assert re.search("strong-only.*APPLY ID", error), write
    assert connection.run_pipeline(f"HGETALL {key}", f"TTL {key}") == [[field.encode(), b"100"], -1]


@pytest.mark.parametrize("writes", [
    ["GETDEL {}"], ["GETSET {} b"], ["SET {} b GET"], ["GETEX {} EX 9"], ["GET {}", "DEL {}"]])
def test_string_commands_cannot_delete_a_strong_only_field(connection, key, writes):
    connection.run_command(["APPLY", "ID", key, "SET", key, "coins", "100", "SET", key, "", "a"])
    writes = [write.format(key) for write in writes]
    assert "strong-only" in str(connection.run_pipeline("MULTI", *writes, "EXEC")[-1])
    assert "strong-only" in str(connection.run_pipeline(*writes)[-1])
    assert connection.run_pipeline(f"APPLY GET {key} coins", f"TTL {key}") == [[b"100"], -1]


def test_refusal_spares_the_other_writes_of_its_pipeline(connection, key):
    connection.run_command(f"APPLY ID {key} SET {key} coins 100")
    replies = connection.run_pipeline(
        *(f"SET {key}:{index} a" for index in range(8)), f"HSET {key} position 1", f"DEL {key}",
        f"HDEL {key} position", f"SETNX {key} a", f"SET {key} a NX EX 9", f"MSETNX {key} a",
        f"GETSET {key}:0 b", f"HGET {key} coins")
    assert "strong-only" in replies.pop(9)
    assert replies == ["OK"] * 8 + [1, 1, 0, None, 0, b"a", b"100"]


@pytest.mark.parametrize("operations", [
    "INCREMENT {0} gems 1", "SET {2} a b INCREMENT {0} gems 1", "INCREMENT {0} gems 1 SET {2} a b"])
def test_change_of_strong_only_fields_applies_to_the_next_write(make_cluster, operations):
    cluster = make_cluster("--nodes", "3", "--shards", "2")
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        for gem_count in (1, 2):
            assert gem_count in connection.run_command(f"APPLY {operations}")
            cluster.run_client_command("config", "set", 'strong_only_fields=["gems"]')
            assert "strong-only" in connection.run_command(f"APPLY {operations}")
            # Its file does not name the field.
            with start_gateway(cluster) as new_gateway, RespConnection(new_gateway.port) as other:
                assert "strong-only" in other.run_command("DEL {0}")
            cluster.run_client_command("config", "set", "strong_only_fields=[]")


def test_rule_with_a_key_pattern_leaves_other_keys_alone(make_cluster):
    cluster = make_cluster("--nodes", "1", "--shards", "2")
    cluster.run_client_command("config", "set", 'strong_only_fields=["player:*/gems"]')
    cluster.run_client_command("set", "player:1", "gems", "1")
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        for command in ("HINCRBY {} gems 1", "EXPIRE {} 1000", "DEL {}"):
            assert "strong-only" in connection.run_command(command.format("player:1"))
            assert connection.run_command(command.format("cache:1")) == 1


def test_rule_with_a_key_pattern_applies_in_every_database(make_cluster):
    cluster = make_cluster("--nodes", "1", "--shards", "2")
    cluster.run_client_command("config", "set", 'strong_only_fields=["player:*/gems"]')
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        assert connection.run_pipeline("SELECT 12", "APPLY ID 1 HSET player:1 gems 1") == ["OK", 1]
        for command in ("HINCRBY {} gems 1", "EXPIRE {} 1000", "DEL {}"):
            assert "strong-only" in str(connection.run_command(command.format("player:1")))
            assert connection.run_command(command.format("cache:1")) == 1
        assert "strong-only" in connection.run_command("FLUSHDB")


def test_lock_conflict_is_not_indeterminate(make_cluster):
    cluster = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1",
                           "--set", "settings.lock_timeout=30s")
    payment = "APPLY ID {0}:payment INCREMENT {0}:player coins 5"
    with (start_gateway(cluster) as locking_gateway, RespConnection(locking_gateway.port) as locker,
          start_gateway(cluster, "--timeout-ms", "1000") as gateway,
          RespConnection(gateway.port) as connection):
        trade = "APPLY INCREMENT {2}:player coins 1 INCREMENT {0}:player coins -1"
        assert locker.run_pipeline(payment, trade) == [[5], [1, 4]]
        cluster.signal_nodes(signal.SIGSTOP, 2)  # It has the decider's shard.
        locker.send_commands(trade)
        wait_until(lambda: isinstance(connection.run_command("HGET {0}:player coins"), Error))
        replies = connection.run_pipeline("APPLY ID {0}:1 INCREMENT {0}:player coins 1",
                                          "APPLY ID {0}:2 INCREMENT {0}:player coins 1", payment)
        cluster.signal_nodes(signal.SIGCONT)
        assert locker.read_reply() == [2, 3]
    assert [reply.split()[0] for reply in replies] == ["TRYAGAIN", "ABORTED", "INDETERMINATE"]


@pytest.mark.parametrize("command", ["SET {} a", "HSET {} a b", "CAUSAL HSET {} a b",
                                     "CAUSAL HGET {} a"])
def test_command_is_one_request(cluster, key, command):
    address = f"127.0.0.1:{reserve_ports(1)}"
    with (start_gateway(cluster, "--metrics-address", address) as gateway,
          RespConnection(gateway.port) as connection):
        connection.run_command(command.format(key))
        previous_count = count_requests(address)
        for _ in range(20):
            connection.run_command(command.format(key))
        assert count_requests(address) == previous_count + 20
