"""A node that has just restarted wins shards of a failed one, and refuses requests for them.

Promise (docs/guarantees.md, Fault suite): no request fails while a minority of nodes is down.
Steps: three nodes serve 3,000 causal reads a second from 30,000 cached records. Restart node 2.
Once the cluster is healthy, make each read of node 2's disk take 50 ms, and kill node 1.
Expected: no request is refused. Got: `overloaded` with the reason load_queue.
--control leaves out the restart.
"""

import time

from bench_support import BenchLoad
from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result

WORKLOAD = """
warmup_seconds = 1
[records]
account = { count = 30_000, fields = { save = 1000 } }
[actions]
read_save.steps = [{ causal = [{ type = "get", record = "account", field = "save" }] }]
[groups]
readers = { session_count = 3000, rate = 3000, actions = { read_save = 1 } }
"""

with MembershipCluster(3, shard_count=6, checkpoint_interval="1s") as cluster:
    cluster.start_cluster()
    load = BenchLoad(cluster, WORKLOAD, 20)
    time.sleep(3)  # A checkpoint stores the records, so the restart replays none into the cache.
    if not IS_CONTROL:
        cluster.terminate_nodes(2)
        cluster.start_nodes(2)
        cluster.require_health()
    cluster.set_faults(2, read_delay_us=50_000)
    cluster.stop_nodes(1)
    report = load.wait_for_report()
report_result("overloaded" not in report["errors"], f"errors={report['errors']}")
