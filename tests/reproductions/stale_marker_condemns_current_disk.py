"""Moving the data directories to another path and back destroys a cluster, although no disk is ever
old.

Promise: the marker proves a current disk, and rejects only an older one, restarts lose no write.
Steps: write 40 records on five nodes. Stop the cluster with SIGTERM, rename each data directory,
and start it. Run `shard compare`, which starts the checkpoint that would otherwise follow within 2
minutes. Stop the cluster, rename the directories back, and start it. The runtime directories never
change, and no machine reboots.
Expected: all 40 records are readable.
Got: the marker of the first path names a WAL position before the checkpoint. Every node takes its
newer disk for an old one and stores its exclusion. No shard serves again, even after the markers
are deleted.
--control renames the directories to a third path instead.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result, wait_until


def restart_at_new_paths(cluster, prefix):
    cluster.terminate_nodes(*cluster.founder_ids)
    for node_id in cluster.founder_ids:
        path = cluster.directory / f"{prefix}-{node_id}"
        cluster.get_data_directory(node_id).rename(path)
        cluster.data_directories[node_id] = path
    cluster.start_nodes(*cluster.founder_ids)


with MembershipCluster() as cluster:
    cluster.start_cluster()
    cluster.write_coins(100)
    restart_at_new_paths(cluster, "temporary")
    cluster.require_health()
    cluster.write_coins(150)
    cluster.require_command("shard", "compare")
    time.sleep(3)
    restart_at_new_paths(cluster, "third" if IS_CONTROL else "data")
    if not wait_until(lambda: cluster.read_coins() == {"150": 40}, 15):
        cluster.terminate_nodes(*cluster.founder_ids)
        for node_id in cluster.founder_ids:
            cluster.clear_runtime_directory(node_id)
        cluster.start_nodes(*cluster.founder_ids)
        wait_until(lambda: cluster.read_coins() == {"150": 40}, 10)
        print(cluster.run_command("status").stdout)
    counts = cluster.read_coins()
    report_result(counts == {"150": 40}, f"strong reads of 40 records with coins=150: {counts}")
