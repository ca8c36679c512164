"""Sends the same seeded commands to the gateway and to redis-server, and compares the replies."""

import contextlib
import os
import random
import select
import subprocess
import time

import pytest

from cluster_fixtures import reserve_ports
from resp_connection import Error, RespConnection
from stock_client import wait_until

ROUND_COUNT = int(os.environ.get("TANDEMKV_DIFFERENTIAL_ROUNDS", "300"))
FIRST_SEED = int(os.environ.get("TANDEMKV_TEST_SEED", "1"))
INTEGERS = [0, 1, -1, 7, -40, 2**63 - 1, -(2**63), 2**63, "01", "1.5", "x"]
VALUES = INTEGERS + ["", b"\r\n\x00\xff", "v" * 3000]
MEMBERS = ["", "a", "ab", "b", "c", 7, b"\x00\xff"]
INDEXES = [0, 0, 1, 2, 5, -1, -1, -2, -6, 100000, -100000]
COUNTS = [[], [], [0], [1], [3], [-1]]
SCORES = [0, 1, 1, 2.5, -3, 0.1, 1e20, "-inf", "+inf"] * 3 + ["nan", "x"]
PATTERNS = ["*", "a*", "?", "[^a]", "[a-b]?*", "*\\b"]
SET_COMMANDS = ("HKEYS", "HVALS", "SMEMBERS", "SUNION", "SINTER", "SDIFF", "KEYS")
UNORDERED_COMMANDS = (*SET_COMMANDS, "HGETALL", "SCAN", "HSCAN", "SSCAN", "ZSCAN")
# The second call sees the writes of the first.
CALLING_SCRIPT = """
redis.setresp(2 + #ARGV % 2)
return {{redis.pcall(unpack(ARGV))}, {redis.pcall(unpack(ARGV))}}
"""
FUTURE_SECONDS = [4_000_000_000, 4_100_000_000, 4_200_000_000]


class CommandGenerator:
    """Generates supported commands, with wrong types and bad arguments among them."""

    def __init__(self, seed, key_prefix):
        self.random = random.Random(seed)
        self.keys = [f"{key_prefix}:{family}:{index}" for index in range(2)
                     for family in ("any", "other", "list", "set", "zset")]
        self.names = set()

    def generate_command(self):
        command = self.random.choice([self.generate_basic_command, self.generate_list_command,
                                      self.generate_set_command, self.generate_zset_command])()
        self.names.add(command[0].lower())
        if command[0] in UNORDERED_COMMANDS or len(command) == 1 or self.random.random() < 0.8:
            return command
        return ["EVAL", CALLING_SCRIPT, 0, *command]

    def choose_keys(self, family):
        """Most have the type of the family."""
        return self.random.choices(
            self.keys, [30 if family in key else 1 for key in self.keys], k=2)

    def generate_list_command(self):
        choose = self.random.choice
        key, other_key = self.choose_keys("list")
        elements = self.random.choices(MEMBERS, k=self.random.randint(1, 5))
        first, last = self.random.choices(INDEXES, k=2)
        ends, side = self.random.choices(["LEFT", "RIGHT", "up"], [9, 9, 1], k=2), choose("LR")
        return choose([
            *[[f"{side}PUSH", key, *elements]] * 3, [f"{side}PUSHX", key, *elements],
            [f"{side}POP", key, *choose(COUNTS)], ["LTRIM", key, first, last], ["LLEN", key],
            ["LRANGE", key, first, last], ["LRANGE", key, 0, -1], ["LINDEX", key, first],
            ["LSET", key, first, elements[0]], ["LREM", key, first, elements[0]],
            ["LMOVE", key, other_key, *ends], ["RPOPLPUSH", key, other_key],
            ["LINSERT", key, choose(["BEFORE", "after"] * 5 + ["x"]), elements[0], choose(MEMBERS)],
            ["LPOS", key, elements[0], *(word for _ in range(choose([0, 1, 2])) for word in (
                choose(["RANK", "COUNT", "MAXLEN"]), choose([0, 1, 2, 2, 3, -1, -2, "x"])))],
        ])

    def generate_set_command(self):
        choose = self.random.choice
        key, other_key = self.choose_keys(":set")
        members = self.random.choices(MEMBERS, k=self.random.randint(1, 4))
        combination = choose(["SUNION", "SINTER", "SDIFF"])
        return choose([
            *[["SADD", key, *members]] * 3, ["SREM", key, *members], ["SCARD", key],
            ["SMEMBERS", key], ["SISMEMBER", key, members[0]], ["SMISMEMBER", key, *members],
            ["SMOVE", key, other_key, members[0]], [combination, key, other_key],
            [f"{combination}STORE", choose(self.keys), key, other_key],
            ["SSCAN", key, 0, "COUNT", 100, "MATCH", choose(PATTERNS)],
        ])

    def generate_zset_command(self):
        choose = self.random.choice
        key, member = self.choose_keys("zset")[0], choose(MEMBERS)
        pairs = [word for _ in range(choose([1, 1, 4]))
                 for word in (choose(SCORES), choose(MEMBERS))]
        flags = self.random.sample(["NX", "XX", "GT", "LT", "CH"], choose([0, 1, 2]))
        indexes = self.random.choices(INDEXES, k=2)
        scores = [f"{choose(['', '('])}{choose(SCORES)}" for _ in range(2)]
        options = choose([[], ["WITHSCORES"]]) + choose([[], [], ["LIMIT", *indexes]])
        return choose([
            *[["ZADD", key, *pairs]] * 4, ["ZADD", key, *flags, *pairs],
            ["ZADD", key, *flags, "INCR", choose([-1, 0, 0.1]), member],
            ["ZINCRBY", key, choose([2, 0.1, "x"]), member], ["ZREM", key, member, "a"],
            ["ZCARD", key], ["ZSCORE", key, member], ["ZMSCORE", key, member, "b"],
            [choose(["ZRANK", "ZREVRANK"]), key, member], ["ZCOUNT", key, *scores],
            [choose(["ZRANGE", "ZREVRANGE"]), key, *indexes, *options],
            ["ZRANGE", key, *scores, "BYSCORE", *choose([[], ["REV"]]), *options],
            [choose(["ZRANGEBYSCORE", "ZREVRANGEBYSCORE"]), key, *scores, *options],
            ["ZREMRANGEBYRANK", key, *indexes], ["ZREMRANGEBYSCORE", key, *scores],
            [choose(["ZPOPMIN", "ZPOPMAX"]), key, *choose(COUNTS)],
            ["ZSCAN", key, 0, "MATCH", choose(PATTERNS)],
        ])

    def generate_basic_command(self):
        choose = self.random.choice
        key = self.choose_keys(choose(["any", "other"]))[0]
        keys = (self.choose_keys("any") + self.choose_keys("other"))[:self.random.randint(1, 3)]
        fields = self.random.choices(["a", "b", "list_order", b"\x00"], k=len(keys))
        value, integer = choose(VALUES), choose(INTEGERS)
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
            ["DEL", *keys], ["DEL", *keys], ["UNLINK", *keys], ["EXISTS", *keys], ["TYPE", key],
            ["EXPIREAT", key, seconds, *expire_options], ["EXPIRE", key, -1],
            ["PEXPIREAT", key, milliseconds, *expire_options], ["PERSIST", key],
            ["EXPIRETIME", key], ["PEXPIRETIME", key], ["GET"], ["ECHO", value], ["PING"],
            ["HSCAN", key, 0, "COUNT", 100, "MATCH", choose(PATTERNS)],
            ["INCRBYFLOAT", key, choose(SCORES)], ["HINCRBYFLOAT", key, fields[0], choose(SCORES)],
            *[[choose(["RENAME", "RENAMENX"]), *self.random.choices(self.keys, k=2)]] * 2,
        ])


def normalize_reply(command, reply):
    """Sorts hash fields, whose order Redis leaves unspecified, and makes reply types explicit."""
    if isinstance(reply, dict):
        return ("map", sorted(reply.items()))
    if isinstance(reply, list) and command[0] == "HGETALL":
        return sorted(zip(reply[::2], reply[1::2]))
    if isinstance(reply, list) and command[0] in SET_COMMANDS:
        return sorted(reply)
    if isinstance(reply, list) and command[0] in ("HSCAN", "ZSCAN"):
        return reply[0], sorted(zip(reply[1][::2], reply[1][1::2]))
    if isinstance(reply, list) and command[0] in ("SCAN", "SSCAN"):
        return reply[0], sorted(reply[1])
    return (type(reply).__name__, reply)


def assert_same_replies(commands, actual_replies, expected_replies):
    assert len(actual_replies) == len(expected_replies)
    for command, actual, expected in zip(commands, actual_replies, expected_replies):
        assert normalize_reply(command, actual) == normalize_reply(command, expected), (
            command, commands)


def compare_transaction(commands, gateway, reference):
    """Where a command of the block fails, the gateway must apply nothing, unlike Redis."""
    block = [["MULTI"], *(command for command in commands if command[0] != "MSETNX"), ["EXEC"]]
    actual = gateway.run_pipeline(*block)[-1]
    if not isinstance(actual, Error):
        assert not any(isinstance(reply, Error) for reply in actual), block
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


@pytest.mark.parametrize("protocol, consistency, database",
                         [(2, "STRONG", 0), (3, "STRONG", 7), (3, "CAUSAL", 0)])
def test_replies_equal_those_of_redis(connection, reference, protocol, consistency, database):
    seed = f"{FIRST_SEED}:{protocol}:{consistency}"
    # A causal write stays on one shard, which the braces ensure.
    generator = CommandGenerator(seed, "{%s}" % seed if consistency == "CAUSAL" else seed)
    connection.run_pipeline(["HELLO", protocol], ["CONSISTENCY", consistency], ["SELECT", database])
    reference.run_pipeline(["HELLO", protocol], ["SELECT", database])
    for _ in range(ROUND_COUNT):
        command_count = generator.random.randint(1, 8)
        commands = [generator.generate_command() for _ in range(command_count)]
        if generator.random.random() < 0.25:
            compare_transaction(commands[:3], connection, reference)
        else:
            assert_same_replies(commands, connection.run_pipeline(*commands),
                                reference.run_pipeline(*commands))


# Commands whose replies are determined only in a known state.
SEQUENCES = {
    "names": """ZADD z 0 a 0 b 0 c 0 d; ZRANGEBYLEX z - +; ZRANGEBYLEX z (a [c LIMIT 1 1;
        ZREVRANGEBYLEX z + (b; ZRANGE z [c - BYLEX REV; ZRANGEBYLEX z + -; ZRANGEBYLEX z a b;
        ZLEXCOUNT z [b +; ZLEXCOUNT z + +; ZREMRANGEBYLEX z (a (d; ZREMRANGEBYLEX z - +; TYPE z""",
    "random": """SPOP s; SPOP s 2; SRANDMEMBER s; SADD s a; SRANDMEMBER s; SRANDMEMBER s -3;
        SRANDMEMBER s 5; SPOP s 0; SPOP s -1; SPOP s; SADD s b; SPOP s 4; EXISTS s""",
    "lexical_ranges_with_different_scores": """ZADD z 1 a 2 b 3 c 4 d; ZRANGE z [b [c BYLEX;
        ZRANGE z (d - BYLEX REV LIMIT 1 5; ZRANGEBYLEX z (a + LIMIT 0 2; ZLEXCOUNT z [b +;
        ZLEXCOUNT z - (c; ZREMRANGEBYLEX z [c +; ZREMRANGEBYLEX z [x +; ZRANGE z 0 -1;
        ZREMRANGEBYLEX z [a [b; EXISTS z""",
    "score_syntax": """ZADD z 0x10 a 0 b 1e-310 c; ZADD z 1e400 d; ZADD z 1e-400 d; ZSCORE z a;
        ZCOUNT z -1e400 1e400; ZCOUNT z ( 0x20; ZCOUNT z (1e-400 +inf; ZCOUNT z 1x 2;
        ZCOUNT z nan 2""",
    "configuration": "CONFIG GET DATA*ES; CONFIG GET maxmemory-pol?cy; CONFIG GET absent*",
    "blocking": """RPUSH l a b c d; BLPOP m l 0; BRPOP l 1; BLMOVE l m LEFT RIGHT 0;
        BRPOPLPUSH l m 0; BLPOP l 0.01; BLMOVE l m LEFT LEFT 0.01; BLPOP l -1; BLPOP l x;
        ZADD z 1 a 2.5 b; BLPOP z 0; BZPOPMAX l z 0; BZPOPMIN z 0; BZPOPMIN z 0.01;
        MULTI; BLPOP l 0; BLPOP m 0; EXEC; PEXPIREAT m 4000000000000; RPOPLPUSH m m;
        PEXPIRETIME m""",
    "keys": """MSET a 1 ab 2 b 3; SADD s a; KEYS a*; KEYS [^a]; DBSIZE; SCAN 0 COUNT 100;
        SCAN 0 MATCH ?b COUNT 100; SCAN 0 TYPE set COUNT 100; SCAN x; SCAN 0 COUNT 0;
        FLUSHDB; DBSIZE; FLUSHALL now""",
    "databases": """SET a 0; SELECT 1; SET a 1; SELECT 11; MSET a 11 b 2; SELECT 16; KEYS *;
        SELECT 1; DBSIZE; MULTI; SELECT 2; DISCARD; GET a; MULTI; SELECT 2; GET; EXEC; GET a;
        EVAL return{redis.call('GET','a'),redis.call('SELECT',0),redis.call('GET','a')} 0; GET a;
        MULTI; GET a; SELECT 11; GET a; EXEC; GET a; FLUSHDB; DBSIZE; SELECT 0; GET a; SELECT 1;
        GET a; FLUSHALL; GET a; SELECT 0; GET a""",
    "floats": """INCRBYFLOAT a 0.1; INCRBYFLOAT a 0.2; INCRBYFLOAT a -0.3; INCRBYFLOAT a 5e3;
        PEXPIREAT a 4000000000000; INCRBYFLOAT a 1e-30; RENAME a b; PEXPIRETIME b; RENAME b b;
        RENAMENX b b; INCRBYFLOAT b 1e5000; INCRBYFLOAT c -1e-20; HINCRBYFLOAT h a 1e4932;
        HINCRBYFLOAT h a 1e4932; HSET h a x; HINCRBYFLOAT h a 1""",
    "watch": """WATCH a b; SET a 1; MULTI; WATCH b; INCR a; EXEC; WATCH a; MULTI; INCR a; EXEC;
        WATCH a; DEL a; UNWATCH; MULTI; EXEC""",
    "channels": """PUBLISH c 1; SPUBLISH c 1; PUBSUB NUMSUB a; PUBSUB NUMPAT; PUBSUB CHANNELS;
        UNSUBSCRIBE; SUBSCRIBE a; SUBSCRIBE a; PSUBSCRIBE a*; SSUBSCRIBE b; PING; PING x; GET a;
        UNSUBSCRIBE b; UNSUBSCRIBE; PUNSUBSCRIBE; SUNSUBSCRIBE b; GET a""",
    "scripts": """SCRIPT FLUSH; SCRIPT LOAD return; EVAL_RO return(KEYS) 2 a b c;
        EVALSHA 63143b6f8007b98c53ca2149822777b3566f9241 0; EVALSHA_RO f 0; EVAL return -1;
        SCRIPT EXISTS f 63143b6f8007b98c53ca2149822777b3566f9241; EVAL return 2 a;
        EVAL return{1.9,-1.9,true,false,'a',{ok='b'},{err='E\\32c'},{double=0.5},nil,2} 0;
        EVAL return{cjson.encode(cjson.decode(ARGV[1])),bit.bxor(5,1)} 0 {"a":[1,null]};
        EVAL return{redis.sha1hex(''),redis.status_reply('a'),redis.error_reply('b')} 0""",
}


@pytest.mark.parametrize("protocol, database", [(2, 0), (3, 0), (2, 3)])
@pytest.mark.parametrize("name", SEQUENCES)
def test_sequence_equals_that_of_redis(connection, reference, name, protocol, database):
    commands = [["FLUSHALL"], ["SELECT", database],
                *(command.split() for command in SEQUENCES[name].split(";"))]
    replies = [server.run_pipeline(["HELLO", protocol], *commands)[1:]
               for server in (connection, reference)]
    assert_same_replies(commands, *replies)


@pytest.mark.parametrize("script", [
    "local _, message = pcall(redis.call, 'LPOP', KEYS[1]) return message:sub(1, 9)",
    "return {pcall(error, {code = 1})}",
    "return {pcall(error, {err = 'text'})}",
    "return select('#', pcall(function() return nil, 2, nil end))",
    "return {big_number = '12'}",
    "return {verbatim_string = {format = 'txt', string = 'text'}}",
    "return {7, verbatim_string = {string = 'text'}}",
    "return {true, false}",
    "math.randomseed(42) return {math.random(1e6), math.random(-5, 5), tostring(math.random())}",
    "math.randomseed(-1) return {math.random(1e6), (pcall(math.random, 0))}",
    "return {redis.status_reply(1), redis.status_reply('a', 'b'), redis.error_reply()}",
    "redis.setresp(3) return {true, false}",
    "redis.set_repl(redis.REPL_ALL) return {redis.REPL_NONE, redis.REPL_AOF, redis.REPL_REPLICA}",
    "return {redis.REDIS_VERSION:sub(1, 4), redis.REDIS_VERSION_NUM / 256}",
])
def test_script_reply_equals_that_of_redis(connection, reference, key, script):
    commands = [["SET", key, "text"], ["EVAL", script, 1, key]]
    assert connection.run_pipeline(*commands) == reference.run_pipeline(*commands)


class BlockingClients:
    """Sends each command on a connection of its own, and waits until it is answered or blocked."""

    def __init__(self, observer, stack):
        self.observer, self.stack, self.clients = observer, stack, {}

    def run_command(self, number, command):
        """Returns the replies that it has caused, by the numbers of their commands."""
        replies = {}

        def collect_replies():
            blocked_count = self.observer.get_info_count("blocked_clients")
            for index, client in list(self.clients.items()):
                if select.select([client.socket], [], [], 0)[0]:
                    replies[index] = self.clients.pop(index).read_reply()
            # A blocked command is counted, and any other is answered after those that it unblocks.
            return blocked_count == len(self.clients) == self.observer.get_info_count(
                "blocked_clients") and (number in replies or command[0].startswith("B"))

        port = self.observer.socket.getpeername()[1]
        self.clients[number] = self.stack.enter_context(RespConnection(port))
        self.clients[number].send_commands(command)
        wait_until(collect_replies)
        return replies


def test_blocked_clients_are_served_as_in_redis(connection, reference):
    """The moves form one chain, since Redis's order is unspecified where two chains meet."""
    choose = random.Random(FIRST_SEED).choice
    keys = [f"blocking:{index}" for index in range(4)]
    with contextlib.ExitStack() as stack:
        servers = [BlockingClients(observer, stack) for observer in (connection, reference)]
        for number in range(ROUND_COUNT):
            key, other_key, side = choose(keys), choose(keys), choose("LR")
            command = choose([
                [f"B{side}POP", key, 0], [f"B{side}POP", key, other_key, 0],
                ["BLMOVE", keys[0], keys[1], "LEFT", "RIGHT", 0], ["BZPOPMAX", key, other_key, 0],
                *[[f"{side}PUSH", key, number]] * 3, ["RPUSH", keys[3], number, -number],
                ["ZADD", key, number, number], [f"{side}POP", key], ["DEL", key], ["DEL", key],
                ["RENAME", keys[2], keys[3]], ["LRANGE", key, 0, -1]])
            actual, expected = (server.run_command(number, command) for server in servers)
            assert actual == expected, (number, command)


def test_every_data_command_is_compared(connection):
    generator = CommandGenerator(0, "")
    for _ in range(10000):
        generator.generate_command()
    names = generator.names | set(" ".join(SEQUENCES.values()).lower().replace(";", "").split())
    data_commands = {entry[0].decode() for entry in connection.run_command("COMMAND")
                     if entry[2] in (["readonly"], ["write"])}
    # Redis lacks the first, and the replies of the others depend on the time.
    assert data_commands - names == {"apply", "time", "ttl", "pttl", "pexpire", "psetex"}


def test_append_only_file_replays(gateway, connection, reference, tmp_path):
    generator = CommandGenerator(FIRST_SEED, "replay")
    connection.run_command("FLUSHALL")
    reference.run_pipeline(*(generator.generate_command() for _ in range(1000)),
                           ["RPUSH", "queue", *range(500)], "CONFIG SET aof-use-rdb-preamble no",
                           "CONFIG SET appendfsync always", "CONFIG SET appendonly yes")
    while b"aof_rewrite_in_progress:1" in reference.run_command("INFO persistence"):
        time.sleep(0.01)
    reference.run_pipeline(*(generator.generate_command() for _ in range(2000)), "LPUSH queue a",
                           "BRPOP queue 0", "SADD raffle a b c", "SPOP raffle",
                           "INCRBYFLOAT price 0.5", "SELECT 2", "RPUSH queue other", "SELECT 0")
    files = sorted((tmp_path / "appendonlydir").glob("*.aof"))
    subprocess.run(["redis-cli", "-p", str(gateway.port), "--pipe"], check=True,
                   input=b"".join(path.read_bytes() for path in files))

    commands = [["KEYS", "*"], ["RPUSH", "queue", "z"], ["LPOP", "queue", 2],
                ["SELECT", 2], ["LPOP", "queue", 2], ["SELECT", 0]]
    for key in reference.run_command("KEYS *"):
        commands += [[name, key] for name in ("PEXPIRETIME", "GET", "HGETALL", "SMEMBERS")]
        commands += [["LRANGE", key, 0, -1], ["ZRANGE", key, 0, -1, "WITHSCORES"]]
    commands += [generator.generate_list_command() for _ in range(200)]
    assert_same_replies(commands, connection.run_pipeline(*commands),
                        reference.run_pipeline(*commands))
