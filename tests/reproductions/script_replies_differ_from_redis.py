"""Scripts are the same as in Redis 7.0 (docs/redis-migration.md), except for what docs/gateway.md
lists.

Steps: run scripts on the gateway and on redis-server. Two catch the error of a redis.call with
Lua's pcall, and use it as a string. The others return values of RESP3.
Expected: equal replies.
Got: the caught error is a table, so one script fails and one takes the other branch. big_number and
verbatim_string become empty arrays, and false after redis.setresp(3) becomes null instead of 0.

--control runs only scripts that use redis.pcall.
"""

from gateway_support import IS_CONTROL, REDIS_PORT, RespConnection, start_gateway, start_redis
from report_support import FaultCluster, report_result

CATCH = ("local message = redis.pcall('LPOP', KEYS[1]).err " if IS_CONTROL
         else "local _, message = pcall(redis.call, 'LPOP', KEYS[1]) ")
SCRIPTS = [
    CATCH + "return 'failed: ' .. message",
    CATCH + "return tostring(message):find('WRONGTYPE') and 'wrong type' or 'other error'",
]
if not IS_CONTROL:
    SCRIPTS += [
        "return {big_number = '12'}",
        "return {verbatim_string = {format = 'txt', string = 'text'}}",
        "redis.setresp(3) return false",
    ]

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_redis(cluster)
    commands = ["SET name ada", *(["EVAL", script, 1, "name"] for script in SCRIPTS)]
    replies = RespConnection().run_pipeline(*commands)
    expected_replies = RespConnection(REDIS_PORT).run_pipeline(*commands)
    differences = [row for row in zip(commands, replies, expected_replies) if row[1] != row[2]]
    for command, reply, expected in differences:
        print(f"{command[1]}: got {reply!r}; expected {expected!r}")
    report_result(not differences, f"{len(differences)} of {len(SCRIPTS)} scripts differ")
