"""A keyed block gets its first reply from a gateway of the other release."""

import pytest
from cluster_fixtures import run_cluster
from gateway_process import start_gateway
from previous_release import NEW_PROGRAM, OLD_PROGRAM, requires_history
from resp_connection import RespConnection

pytestmark = requires_history

# By the command that creates the key.
COMMANDS = {
    "SET {0} 5": [
        "GET {0}", "SET {0} 6", "SET {0} 6 PX 900000", "SET {0} 6 KEEPTTL", "SET {0} 6 NX",
        "INCRBY {0} 2", "GETDEL {0}", "DEL {0}", "UNLINK {0}", "EXISTS {0}",
        "TYPE {0}", "PEXPIRE {0} 900000", "PEXPIRE {0} 0", "PERSIST {0}", "TIME",
        "RENAME {0} {0}:new", "MSET {0} 1 {0}:new 2"],
    "HSET {0} a 1": [
        "HSET {0} b 2", "HSETNX {0} a 2", "HDEL {0} a", "HINCRBY {0} a 1", "HGETALL {0}",
        "HKEYS {0}", "APPLY PEXPIRE {0} 0", "APPLY INCREMENT {0} a 1"],
    "RPUSH {0} a": [
        "RPUSH {0} b", "LPUSH {0} b", "LPOP {0}", "RPOP {0}", "LTRIM {0} 1 0", "LRANGE {0} 0 -1",
        "LINDEX {0} 0", "LLEN {0}", "LREM {0} 0 a", "LMOVE {0} {0}:new LEFT RIGHT"],
    "SADD {0} a": ["SADD {0} b", "SREM {0} a", "SMEMBERS {0}", "SMOVE {0} {0}:new a", "SPOP {0}"],
    "ZADD {0} 1 a": [
        "ZADD {0} 2 b", "ZINCRBY {0} 1 a", "ZREM {0} a", "ZPOPMIN {0}", "ZRANGE {0} 0 -1",
        "ZREMRANGEBYSCORE {0} 0 9", "ZREMRANGEBYLEX {0} [a [b"],
}


@pytest.mark.parametrize("programs", [(OLD_PROGRAM, NEW_PROGRAM), (NEW_PROGRAM, OLD_PROGRAM)],
                         ids=["old-first", "new-first"])
def test_repeat_gets_first_reply(programs):
    cases = [(creation, command, price) for creation, commands in COMMANDS.items()
             for command in commands for price in (1, 5000)]
    replies = []
    with run_cluster("--nodes=1", "--shards=2") as cluster:
        for program in programs:
            with (start_gateway(cluster, program=program) as gateway,
                  RespConnection(gateway.port) as connection):
                connection.run_command("APPLY ID deposit INCREMENT wallet coins 1000")
                replies.append({})
                for index, (creation, command, price) in enumerate(cases):
                    key = f"item:{index}"
                    if program == programs[0]:
                        connection.run_pipeline(
                            "MULTI", f"APPLY ID create:{index}", creation.format(key), "EXEC")
                    replies[-1][command, price] = connection.run_pipeline(
                        "MULTI", f"APPLY ID order:{index} IFATLEAST wallet coins {price} "
                        f"INCREMENT wallet coins -{price}", command.format(key), "EXEC")[-1]
                    assert isinstance(replies[-1][command, price], list) == (price == 1), command
                assert connection.run_command("HGET wallet coins") == b"%d" % (
                    1000 - len(cases) // 2)
    assert replies[0] == replies[1]
