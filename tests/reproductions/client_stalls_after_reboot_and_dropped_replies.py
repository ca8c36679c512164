"""A client completes no request on shards that serve, after a reboot and dropped replies.

Promise (docs/guarantees.md, Fault suite): service resumes by itself after a fault.
Steps: eight clients send 2,000 strong increments a second to five nodes. Reboot all nodes. Once
the cluster is healthy, drop the packets from two nodes to the clients for 1.1 s.
Expected: no request fails that is submitted after the faults.
Got: once, at 300,000 operations a second, one thread completed nothing for 4.6 s. The cause is
unknown, and this smaller load is not known to show it.
"""

import time

from partition_support import RoutedCluster, network
from bench_support import BenchLoad
from report_support import report_result

DURATION_SECONDS = 25
# A request's timeout of 2 s, and the offset between load.start_time and the report's timeline.
MAX_FAILURE_DELAY_SECONDS = 2.5
WORKLOAD = """
warmup_seconds = 1
client_count = 8
[records]
account = { count = 20_000 }
[actions]
earn.steps = [{ strong = [{ type = "increment", record = "account", field = "points" }] }]
[groups]
writers = { session_count = 20_000, rate = 2000, actions = { earn = 1 } }
"""

with RoutedCluster(5, 5) as cluster:
    cluster.start_cluster()
    load = BenchLoad(cluster, WORKLOAD, DURATION_SECONDS)
    time.sleep(2)
    cluster.stop_nodes(*cluster.founder_ids)
    for node_id in cluster.founder_ids:
        cluster.clear_runtime_directory(node_id)
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_health()
    cluster.network.drop_packets([1, 2], [network.CLIENTS])
    time.sleep(1.1)
    cluster.network.heal_links()
    first_second = time.monotonic() - load.start_time + MAX_FAILURE_DELAY_SECONDS
    assert first_second < DURATION_SECONDS - 5, f"the faults lasted until {first_second=}"
    report = load.wait_for_report()
failed_count = sum(bucket["failed_count"] for bucket in report["timeline"]
                   if bucket["time_seconds"] >= first_second)
report_result(failed_count == 0, f"failed_count={failed_count} after the faults;"
              f" errors of the whole run: {report['errors']}")
