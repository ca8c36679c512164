"""The only node of a cluster can miss a suspension that its kernel reports, above all under load.

Promise (docs/guarantees.md, Deadlines): it counts a suspension that the kernel reports, and no
request that starts after the deadline finds the record.
Trigger: under a load of reads, the machine is suspended for 1 s, up to 100 times. Each time a lock
has 0.8 s to live.
Cause: ClusterClock::set_steady_time pairs the event loop's cached clocks with a fresh uptime. A
suspension between these readings is in last_uptime_, so measure_suspension never sees it.
--control only pauses the process.
"""

import signal
import time

from known_support import IS_CONTROL, SmallCluster, read_field, require_reply
from native_load_support import start_load
from report_support import Client, Request, report_result

with SmallCluster(1, 1, shard_count=1) as cluster:
    cluster.start_cluster()
    start_load(cluster, "read", 4, 200, 250, 0, 100, 1000)
    with Client(cluster.config) as client:
        for suspension_count in range(1, 101):
            require_reply(
                client, Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", 0.8)
            )
            time.sleep(0.05 + suspension_count % 20 / 1000)
            cluster.nodes[1].send_signal(signal.SIGSTOP)
            time.sleep(1.05)
            cluster.set_faults(1, monotonic_offset_seconds=0 if IS_CONTROL else -suspension_count)
            cluster.nodes[1].send_signal(signal.SIGCONT)
            time.sleep(0.1)
            if owner := read_field(client, "lock:1", "owner"):
                break
    print(cluster.run_command("status").stdout)
    report_result(owner is None, f"{owner=} 0.4 s after the deadline, {suspension_count=}")
