"""The drain of a node with a slow disk waits until that disk has read all of its replicas.

Promise (docs/operations.md, Unfit nodes): the remedy for `slow_reads` is to drain the node.

Steps, with 4 nodes, replica_count = 3, and 1 shard of 90 MB:
1. Delay each file read of a follower by 20 ms.
2. Drain that follower.

Expected: the drain ends within 45 s, since the leader sends the snapshot.
Got: the learner is not promoted until the follower has hashed the shard.
--control leaves out the delay.
"""

import sys
import time

from report_support import FaultCluster, report_result


class ThreeReplicaCluster(FaultCluster):
    def write_config(self):
        super().write_config()
        self.config.write_text(
            self.config.read_text().replace("replica_count = 4", "replica_count = 3"))


with ThreeReplicaCluster(4, 1) as cluster:
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.write_accounts(3000)
    cluster.run_command("scan", "absent")  # Starts a checkpoint.
    time.sleep(3)
    shard = cluster.get_status()["shards"][0]
    follower_id = max(set(shard["voters"]) - {shard["leader"]})
    if "--control" not in sys.argv:
        cluster.set_faults(follower_id, read_delay_us=20_000)
    duration = cluster.time_command("node", "drain", follower_id, timeout_seconds=45)
    print(cluster.run_command("status").stdout)
    report_result(duration is not None, f"the drain of node {follower_id} took {duration} s")
