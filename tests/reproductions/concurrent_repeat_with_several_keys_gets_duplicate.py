"""A concurrent repeat of a block with several idempotency keys is told that it was not applied.

Promise (docs/gateway.md, Conditional writes and Errors): a repeat, on any gateway, gets the first
reply. DUPLICATE without NX means that a different command was applied.
Steps: without a fault, send a block with two idempotency keys and a script to two gateways, up to
a few milliseconds apart. Do so for up to 3,000 blocks with distinct keys.
Expected: both sends get the same reply.
Got: one gets "DUPLICATE the idempotency key belongs to a different command".
--control gives each block one key.
"""

import random
import time

from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

SCRIPT = "return redis.call('HINCRBY', KEYS[1], 'coins', 100)"

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    ports = [GATEWAY_PORT, GATEWAY_PORT + 1]
    for port in ports:
        start_gateway(cluster, port=port)
    connections = [RespConnection(port) for port in ports]
    deadline = time.monotonic() + 40
    duration = 0
    for index in range(3000):
        keys = [f"order:{index}", f"receipt:{index}"][:1 if IS_CONTROL else 2]
        block = ["MULTI", *(["APPLY", "ID", key] for key in keys),
                 ["EVAL", SCRIPT, 1, f"player:{index}"], "EXEC"]
        connections[0].send_commands(*block)
        time.sleep(random.uniform(0, min(duration, 0.01)))
        start_time = time.monotonic()
        connections[1].send_commands(*block)
        replies = [[connection.read_reply() for _ in block][-1] for connection in connections]
        duration = time.monotonic() - start_time + 0.001
        if "DUPLICATE" in str(replies):
            coins = connections[0].run_command(["HGET", f"player:{index}", "coins"])
            report_result(False, f"block {index} got {replies}; coins={coins}")
        assert replies[0] == replies[1] and replies[0][-1] == 100, replies
        if time.monotonic() > deadline:
            break
    report_result(True, f"both sends of {index + 1} blocks got the same reply")
