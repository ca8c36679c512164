"""A move waits for the periodic scrub of another shard, which runs at scrub_bytes_per_second.

Promise (docs/rules, D4): the scrub on which a move waits runs at snapshot_bytes_per_second.

Steps, with 6 nodes, replica_count = 3, and 18 shards of 5 MB:
1. Wait until the leaders have begun periodic scrubs. The low rate stands for large shards.
2. Drain node 2.

Expected: the drain ends within 45 s. Got: learners wait until their leaders' scrubs have ended.
--control keeps the default scrub_bytes_per_second.
"""

import sys
import time

from report_support import FaultCluster, report_result


class ThreeReplicaCluster(FaultCluster):
    def write_config(self):
        super().write_config()
        self.config.write_text(
            self.config.read_text().replace("replica_count = 5", "replica_count = 3"))


SCRUB_RATE = None if "--control" in sys.argv else "32KiB"

with ThreeReplicaCluster(6, 18, scrub_interval="10s", scrub_bytes_per_second=SCRUB_RATE) as cluster:
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.write_accounts(3000)
    cluster.run_command("scan", "absent")  # Starts a checkpoint.
    time.sleep(12)
    duration = cluster.time_command("node", "drain", 2, timeout_seconds=45)
    print(cluster.run_command("status").stdout)
    report_result(duration is not None, f"the drain of node 2 took {duration} s")
