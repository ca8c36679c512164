"""No command of a connection takes effect behind a write that failed for a transient cause
(docs/gateway.md).

Steps: pipeline a script that reads 2,000 fields and stores a quest step, and a write of its reward.
While the script runs, pause the node five times for 1.2 s, so that no single request times out.
Expected: the reward is stored only with the step. Got: the script gets "ERR the script exceeded
--script-timeout-ms", and the reward is stored without the step.

--control does not pause the node.
"""

import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

SCRIPT = """
for index = 1, 2000 do redis.call('HGET', KEYS[1], 'item:' .. index) end
return redis.call('HSET', KEYS[1], 'step', 'done')
"""

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    assert connection.run_command("HSET player name ada") == 1
    connection.send_commands(["EVAL", SCRIPT, 1, "player"], "HSET player reward sword")
    for _ in range(0 if IS_CONTROL else 5):
        cluster.pause_nodes(1, duration_seconds=1.2)
        time.sleep(0.005)
    replies = [connection.read_reply(), connection.read_reply()]
    step, reward = RespConnection().run_command("HMGET player step reward")
    assert step or not IS_CONTROL, replies
    report_result(bool(step) or not reward, f"replies {replies}; step={step}, reward={reward}")
