"""Sends the same seeded commands to the gateway and to redis-server, and compares the replies."""

import os
import random
import subprocess

import pytest

from cluster_fixtures import reserve_ports
from resp_connection import Error, RespConnection

ROUND_COUNT = int(os.environ.get("TANDEMKV_DIFFERENTIAL_ROUNDS", "300"))
FIRST_SEED = int(os.environ.get("TANDEMKV_TEST_SEED", "1"))
INTEGERS = [0, 1, -1, 7, -40, 2**63 - 1, -(2**63), 2**63, "01", "1.5", "x"]
VALUES = INTEGERS + ["", b"\r\n\x00\xff", "v" * 3000]
FUTURE_SECONDS = [4_000_000_000, 4_100_000_000, 4_200_000_000]


class CommandGenerator:
    """Generates supported commands, with wrong types and bad arguments among them."""

    def __init__(self, seed, key_prefix):
        self.random = random.Random(seed)
        self.keys = [f"{key_prefix}:{index}" for index in range(6)]

    def generate_command(self):
        choose = self.random.choice
        key = choose(self.keys)
        keys = self.random.choices(self.keys, k=self.random.randint(1, 3))
        fields = self.random.choices(["a", "b", "list_order", b"\x00"], k=len(keys))
        value, integer = choose(VALUES), choose(INTEGERS)
        indexes = [choose([0, 1, 2, 5, -1, -2, -6, 100000, -100000]) for _ in range(2)]
        # A list grows at one end, so each key has one push command and one form of LTRIM.
        kept_count = self.random.randint(1, 6)
        push, trim = (("LPUSH", [0, kept_count - 1]) if self.keys.index(key) % 2
                      else ("RPUSH", [-kept_count, -1]))
        seconds = choose(FUTURE_SECONDS + [1, 0, -5, "x", 2**63 - 1])
        milliseconds = choose(FUTURE_SECONDS) * 1000 + choose([0, 400, 600])
        deadline = choose([[], [], ["EXAT", seconds], ["PXAT", milliseconds], ["EX", 0], ["EX"]])
        expire_options = self.random.sample(["NX", "XX", "GT", "LT"], choose([0, 0, 1, 1, 2]))
        set_options = self.random.sample(["NX", "XX", "GET"], choose([0, 1, 1, 2]))
        pairs = [word for name in keys for word in (name, choose(VALUES))]
        field_pairs = [word for name in fields for word in (name, choose(VALUES))]
        return choose([
            ["SET", key, value, *set_options, *deadline], ["set", key, value, "keepttl", "get"],
            ["SETNX", key, value], ["GETSET", key, value], ["GET", key], ["GETDEL", key],
            ["GETEX", key, *choose([[], ["PERSIST"], ["PXAT", milliseconds], ["NX"]])],
            ["SETEX", key, choose([0, "x"]), value], ["STRLEN", key],
            ["MSET", *pairs], ["MSETNX", *pairs], ["MSET", *pairs, key], ["MGET", *keys],
            ["INCR", key], ["DECR", key], ["INCRBY", key, integer], ["DECRBY", key, integer],
            ["HSET", key, *field_pairs], ["HSET", key, *field_pairs], ["HMSET", key, *field_pairs],
            ["HSET", key, *field_pairs, "a"], ["HSETNX", key, fields[0], value],
            ["HGET", key, fields[0]], ["HMGET", key, *fields], ["HDEL", key, *fields],
            ["HEXISTS", key, fields[0]], ["HSTRLEN", key, fields[0]], ["HLEN", key],
            ["HGETALL", key], ["HKEYS", key], ["HVALS", key], ["HINCRBY", key, fields[0], integer],
            [push, key, *pairs], [push, key, value], [push, key, value], ["LTRIM", key, *trim],
            ["LTRIM", key, 0, -1], ["LLEN", key], ["LRANGE", key, *indexes],
            ["LRANGE", key, 0, -1], ["LINDEX", key, indexes[0]],
            ["DEL", *keys], ["DEL", *keys], ["UNLINK", *keys], ["EXISTS", *keys], ["TYPE", key],
            ["EXPIREAT", key, seconds, *expire_options], ["EXPIRE", key, -1],
            ["PEXPIREAT", key, milliseconds, *expire_options], ["PERSIST", key],
            ["EXPIRETIME", key], ["PEXPIRETIME", key], ["GET"], ["ECHO", value], ["PING"],
        ])


def normalize_reply(command, reply):
    """Sorts hash fields, whose order Redis leaves unspecified, and makes reply types explicit."""
    if isinstance(reply, dict):
        return ("map", sorted(reply.items()))
    if isinstance(reply, list) and command[0] == "HGETALL":
        return sorted(zip(reply[::2], reply[1::2]))
    if isinstance(reply, list) and command[0] in ("HKEYS", "HVALS"):
        return sorted(reply)
    return (type(reply).__name__, reply)


def assert_same_replies(commands, actual_replies, expected_replies):
    assert len(actual_replies) == len(expected_replies)
    for command, actual, expected in zip(commands, actual_replies, expected_replies):
        assert normalize_reply(command, actual) == normalize_reply(command, expected), commands


def compare_transaction(commands, gateway, reference):
    """Where a command of the block fails, the gateway must apply nothing, unlike Redis."""
    block = [["MULTI"], *(command for command in commands if command[0] != "MSETNX"), ["EXEC"]]
    actual = gateway.run_pipeline(*block)[-1]
    if not isinstance(actual, Error):
        assert_same_replies(block[1:-1], actual, reference.run_pipeline(*block)[-1])
        return
    assert actual.startswith("EXECABORT"), block
    keys = reference.run_command("KEYS *")
    saved = [["RESTORE", key, max(reference.run_command(["PEXPIRETIME", key]), 0),
              reference.run_command(["DUMP", key]), "ABSTTL"] for key in keys]
    expected = reference.run_pipeline(*block)[-1]
    assert isinstance(expected, Error) or any(isinstance(reply, Error) for reply in expected), block
    reference.run_pipeline("FLUSHALL", *saved)


@pytest.fixture(scope="module")
def cluster(make_cluster):
    return make_cluster("--nodes", "1", "--shards", "4")


@pytest.fixture
def reference(tmp_path):
    port = reserve_ports(1)
    command = ["redis-server", "--bind", "127.0.0.1", "--port", str(port), "--save", ""]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any("Ready to accept" in line for line in process.stdout)
            with RespConnection(port) as connection:
                yield connection
        finally:
            process.kill()


@pytest.mark.parametrize("protocol, consistency", [(2, "STRONG"), (3, "STRONG"), (3, "CAUSAL")])
def test_replies_equal_those_of_redis(connection, reference, protocol, consistency):
    seed = f"{FIRST_SEED}:{protocol}:{consistency}"
    # A causal write stays on one shard, which the braces ensure.
    generator = CommandGenerator(seed, "{%s}" % seed if consistency == "CAUSAL" else seed)
    connection.run_pipeline(["HELLO", protocol], ["CONSISTENCY", consistency])
    reference.run_command(["HELLO", protocol])
    for _ in range(ROUND_COUNT):
        command_count = generator.random.randint(1, 8)
        commands = [generator.generate_command() for _ in range(command_count)]
        if generator.random.random() < 0.25:
            compare_transaction(commands[:3], connection, reference)
        else:
            assert_same_replies(commands, connection.run_pipeline(*commands),
                                reference.run_pipeline(*commands))
