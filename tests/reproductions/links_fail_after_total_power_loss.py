"""Links between running nodes go down while they recover from a reboot of all.

Promise (docs/guarantees.md, Fault suite): service resumes by itself, and load causes no election.
Steps: five nodes get 5,000 operations a second of the main job. Pause two for 4 s, so that they
lag, then kill all and start them without their runtime directories.
Expected: no link goes down after that start.
Got: at 300,000 operations a second, some did. The cause is unknown.
"""

import signal
import time

from bench_support import WORKLOAD_DIRECTORY, BenchLoad, count_link_failures
from report_support import FaultCluster, report_result

WORKLOAD = f"""
include = "{WORKLOAD_DIRECTORY}/peak.toml"
[groups.players]
session_count = 20_000
rate = 5000
"""

with FaultCluster() as cluster:
    cluster.start_cluster()
    load = BenchLoad(cluster, WORKLOAD, 20)
    for node_id in (4, 5):
        cluster.nodes[node_id].send_signal(signal.SIGSTOP)
    time.sleep(4)
    cluster.stop_nodes(*cluster.founder_ids)
    for node_id in cluster.founder_ids:
        cluster.clear_runtime_directory(node_id)
    initial_count = count_link_failures(cluster)
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_health()
    load.wait_for_report()
    failure_count = count_link_failures(cluster) - initial_count
report_result(failure_count == 0, f"link failure_count={failure_count}")
