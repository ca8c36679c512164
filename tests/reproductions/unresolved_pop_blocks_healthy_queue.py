"""A pop that waits for its outcome stops all pops of its other keys, on healthy shards.

Promise: GAT22 and AVA5. Release 0.4.0 releases them after --timeout-ms.
Trigger: a gateway with --at-least-once. `BLPOP urgent normal` takes an item of `urgent`, whose
shard commits nothing (`shard throttle`). Another worker pops only from `normal`, which has an item.
Cause: run_blocking_pop (src/gateway/blocking_commands.cc) keeps its WaitingPop, the first waiter of
every key, while ProcedureContext::run_request awaits the resolution.
--control: the first pop names only `urgent`.
"""

import time

from gateway_support import RespConnection, start_gateway
from known_support import IS_CONTROL, SmallCluster
from protocol_support import find_key
from report_support import report_result

URGENT_KEY, NORMAL_KEY = find_key("urgent", 0, 2), find_key("normal", 1, 2)

with SmallCluster(3, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    producer, first_worker = RespConnection(), RespConnection()
    assert producer.run_command(["RPUSH", URGENT_KEY, "first"]) == 1
    time.sleep(1)
    cluster.require_command("shard", "throttle", 0, 0, "--duration", 60)
    first_worker.send_commands(["BLPOP", URGENT_KEY, *([] if IS_CONTROL else [NORMAL_KEY]), 1])
    time.sleep(4)
    assert producer.run_command(["RPUSH", NORMAL_KEY, "second"]) == 1
    reply = RespConnection().run_command(["BLPOP", NORMAL_KEY, 15])
    report_result(reply == [NORMAL_KEY.encode(), b"second"], f"the second pop: {reply!r}")
