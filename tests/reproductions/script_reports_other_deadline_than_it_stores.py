"""A script reads another deadline than the one that it stores, and `LT` makes a deadline later.

Promise (docs/gateway.md): a script is serializable, and each `redis.call` sees its earlier writes.

Steps, with no other client and no fault:
1. A script sets a key with a time to live, reads its PEXPIRETIME, makes 100 reads, and reads that
   again. The client then reads it too.
2. A script shortens a time to live by 100 ms with `PEXPIRE LT`, and reads for 500 ms.

Expected, as in Redis: the three deadlines are equal, and `LT` makes no deadline later.
Got: three different deadlines, and a deadline that `LT` has moved about 400 ms later.
--control sends the same commands to redis-server.
"""

from gateway_support import (GATEWAY_PORT, IS_CONTROL, REDIS_PORT, RespConnection, start_gateway,
                             start_redis)
from report_support import FaultCluster, report_result

READ_SCRIPT = """
redis.call('SET', KEYS[1], 'owner', 'PX', 60000)
local deadline = redis.call('PEXPIRETIME', KEYS[1])
for index = 1, 100 do redis.call('GET', KEYS[1]) end
return {deadline, redis.call('PEXPIRETIME', KEYS[1])}"""
SHORTEN_SCRIPT = """
local function get_time() local time = redis.call('TIME') return time[1] + time[2] / 1e6 end
local result = redis.call('PEXPIRE', KEYS[1], redis.call('PTTL', KEYS[1]) - 100, 'LT')
local end_time = get_time() + 0.5
while get_time() < end_time do redis.call('GET', KEYS[1]) end
return result"""

with FaultCluster(3, 3) as cluster:
    cluster.start_cluster()
    start_redis(cluster) if IS_CONTROL else start_gateway(cluster)
    connection = RespConnection(REDIS_PORT if IS_CONTROL else GATEWAY_PORT)
    deadlines = connection.run_command(["EVAL", READ_SCRIPT, 1, "lock"])
    deadlines.append(connection.run_command("PEXPIRETIME lock"))
    assert connection.run_command(["EVAL", SHORTEN_SCRIPT, 1, "lock"]) in (0, 1)
    change_ms = connection.run_command("PEXPIRETIME lock") - deadlines[-1]
    report_result(len(set(deadlines)) == 1 and change_ms <= 0,
                  f"deadlines: {deadlines}; PEXPIRE LT changed the last by {change_ms:+} ms")
