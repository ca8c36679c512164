"""After a suspension of the only node, records outlive their deadline by its duration.

Promise: no request that starts after the deadline finds the record.
Trigger: the machine is suspended for 12 s: the process stops and CLOCK_MONOTONIC stands still,
while the wall clock and CLOCK_BOOTTIME stay right. A lock had 8 s to live.
Cause: the node takes the difference of its clocks for a jump of the wall clock
(src/shard/time/cluster_clock.cc), although SingleNodeClock::store_time knows the suspension.
Right behavior: the read finds nothing, or is refused.
--control only pauses the process.
"""

import signal
import time

from known_support import IS_CONTROL, SmallCluster, is_error, require_reply, try_execute
from report_support import Client, Request, report_result

SUSPENSION_SECONDS = 12

with SmallCluster(1, shard_count=1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        require_reply(client, Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", 8))
    deadline = time.monotonic() + 8
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    time.sleep(SUSPENSION_SECONDS)
    cluster.set_faults(1, monotonic_offset_seconds=0 if IS_CONTROL else -SUSPENSION_SECONDS)
    cluster.nodes[1].send_signal(signal.SIGCONT)
    overdue_seconds = 0
    with Client(cluster.config, default_timeout=2) as client:
        while (start_time := time.monotonic()) < deadline + 16:
            reply = try_execute(client, Request().get_field("lock:1", "owner"))
            if not is_error(reply) and reply.results[0].value:
                overdue_seconds = start_time - deadline
            time.sleep(0.2)
    print(cluster.run_command("status").stdout[-500:])
    report_result(
        overdue_seconds == 0,
        f"a strong read found the lock {overdue_seconds:.1f} s after its deadline",
    )
