"""One script that times out makes the scripts in its queue run at once, and many of them fail.

Promise (docs/gateway.md, Scripts): a gateway's scripts with a common key take turns. A script that
needs only available shards succeeds.
Steps: one node is paused. A script increments a key of its shard and a counter on a serving one.
Behind it, 1,000 connections each send a script that increments only the counter.
Expected: only that script fails.
Got: hundreds of others get `TRYAGAIN conflict`. Its timeout releases all waiters, which then
compete for the lease until --script-timeout-ms.
--control omits that script.
"""

import collections
import signal
import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from protocol_support import find_key, get_leaders
from report_support import FaultCluster, report_result

CONNECTION_COUNT = 1000
SCRIPT = """for _, key in ipairs(KEYS) do for _ = 1, 10 do redis.call('INCR', key) end end
            return 'OK'"""
hot_key, unavailable_key = (find_key("record", shard, 2) for shard in range(2))

with FaultCluster(node_count=2, shard_count=2) as cluster:
    cluster.config.write_text(
        cluster.config.read_text().replace("replica_count = 2", "replica_count = 1"))
    cluster.start_cluster()
    start_gateway(cluster)
    leaders = get_leaders(cluster)
    assert leaders[0] != leaders[1]
    failing, *others = (RespConnection(timeout_seconds=100) for _ in range(1 + CONNECTION_COUNT))
    assert failing.run_command(["EVAL", SCRIPT, 2, hot_key, unavailable_key]) == b"OK"
    cluster.nodes[leaders[1]].send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        failing.send_commands(["EVAL", SCRIPT, 2, hot_key, unavailable_key])
        time.sleep(0.1)
    for connection in others:
        connection.send_commands(["EVAL", SCRIPT, 1, hot_key])
    counts = collections.Counter(connection.read_reply() for connection in others)
    report_result(set(counts) == {b"OK"}, f"replies: {dict(counts)}")
