"""A blocking pop removes a job that no client receives.

Promise: docs/gateway.md says "A pop takes no item once its connection has closed".
Trigger: a gateway with --at-least-once, and disks that stall during the commit of a BRPOP. In the
first round the worker closes its connection after 0.4 s, and the stall lasts 1 s. In the second
the worker stays, and the stall of 3 s exceeds --timeout-ms, so the reply is INDETERMINATE.
Cause: require_timely_pop (src/gateway/blocking_commands.cc) is the last test, and precedes the
commit. Nothing returns an item whose reply has no recipient.
--control has no stall, so the worker gets each job.
"""

import socket
import time

from gateway_support import RespConnection, start_gateway
from known_support import IS_CONTROL, SmallCluster
from report_support import report_result, wait_until


def set_write_delay(delay_us):
    for node_id in cluster.founder_ids:
        cluster.set_faults(node_id, write_delay_us=0 if IS_CONTROL else delay_us)


def is_job_lost(key, socket_timeout_seconds, stall_seconds):
    assert RespConnection().run_command(["LPUSH", key, "job"]) == 1
    time.sleep(1)
    worker = RespConnection(timeout_seconds=socket_timeout_seconds)
    set_write_delay(-1)
    end_time = time.monotonic() + stall_seconds
    try:
        reply = worker.run_command(["BRPOP", key, 5])
    except socket.timeout:
        reply = "the worker has closed its connection"
        worker.close()
    time.sleep(max(0, end_time - time.monotonic()))
    set_write_delay(0)
    if isinstance(reply, list):
        return False
    cluster.require_health()
    time.sleep(3)
    is_queued = wait_until(lambda: RespConnection().run_command(["LLEN", key]) == 1, 8)
    print(f"{key}: reply={reply!r}, LLEN={RespConnection().run_command(['LLEN', key])}")
    return not is_queued


with SmallCluster(3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    is_lost_after_close = is_job_lost("jobs:1", 0.4, 1)
    is_lost_after_timeout = is_job_lost("jobs:2", 2.9, 3)
    report_result(not is_lost_after_close and not is_lost_after_timeout,
                  f"job lost after the close: {is_lost_after_close}; "
                  f"after the gateway's timeout: {is_lost_after_timeout}")
