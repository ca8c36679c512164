"""The waits for one lease on several shards add up to a transaction's whole timeout.

Promise (docs/gateway.md, Leases): no request waits for a lease for more than half of its timeout.
Steps: a script of 0.9 s reads 8 keys on different shards and meets one write, so its second
attempt leases them for 3.6 s. Its gateway is killed during that attempt. Another gateway then gets
an MSET of those keys, with the default timeout of 2 s.
Expected: success after about 1 s.
Got: `TRYAGAIN conflict`. Each part waits for half of the remaining time, and shortens only the
lease of its own shard.
--control lets the script read only the first key.
"""

import time

from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, start_gateway
from protocol_support import find_key
from report_support import FaultCluster, report_result

SHARD_COUNT = 8
SCRIPT = """local function get_time() local t = redis.call('TIME') return t[1] + t[2] / 1e6 end
            for _, key in ipairs(KEYS) do redis.call('GET', key) end
            local deadline = get_time() + 0.9
            while get_time() < deadline do end
            return redis.call('SET', KEYS[1], 1)"""
keys = [find_key("record", shard, SHARD_COUNT) for shard in range(SHARD_COUNT)]
script_keys = keys[:1] if IS_CONTROL else keys

with FaultCluster(node_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, port=GATEWAY_PORT + 1)
    replies = []
    for _ in range(3):
        gateway = start_gateway(cluster)
        connection, writer = RespConnection(), RespConnection(GATEWAY_PORT + 1)
        assert connection.run_command(["EVAL", "return 1", 0]) == 1
        connection.send_commands(["EVAL", SCRIPT, len(script_keys), *script_keys])
        time.sleep(0.3)
        assert isinstance(writer.run_command(["INCR", keys[0]]), int)
        time.sleep(1.15)
        gateway.kill()
        gateway.wait()
        replies.append(writer.run_command(["MSET", *(word for key in keys for word in (key, 1))]))
        time.sleep(2)
    report_result(replies == ["OK"] * 3, f"replies to MSET: {replies}")
