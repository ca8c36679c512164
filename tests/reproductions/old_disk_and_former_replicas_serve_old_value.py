"""P1 and P5: one old disk among a shard's replicas must not cause a wrong strong answer.

Steps, with founders 1, 2, 3 and replica_count=3:
1. Set coins=100, and copy the data directory of node 1.
2. Stop node 3. Add nodes 4 and 5, and drain nodes 2 and 3. The voters are now 1, 4 and 5.
3. Set coins=150 with strong consistency, and reboot all nodes.
4. Start node 1 on its copy, the drained node 2 on an empty directory, and the drained node 3 on its
own directory. Nodes 4 and 5 stay down.

Expected: each strong read fails or returns 150. Got: strong reads return 100. With --control, node
1 keeps its current directory. With --five-replicas, there are 5 founders: nodes 2 and 3 are
emptied, and nodes 4 and 5 miss their drain.
"""

import collections
import shutil
import sys
import time

from report_support import FaultCluster, report_result, wait_until

KEYS = [f"player:{index}" for index in range(8)]
REPLICA_COUNT = 5 if "--five-replicas" in sys.argv else 3
FOUNDER_IDS = range(1, REPLICA_COUNT + 1)
EMPTIED_IDS = FOUNDER_IDS[1:REPLICA_COUNT // 2 + 1]
OUTDATED_IDS = FOUNDER_IDS[REPLICA_COUNT // 2 + 1:]
ADDED_IDS = range(REPLICA_COUNT + 1, 2 * REPLICA_COUNT)


def read_coins(cluster, key):
    result = cluster.run_command("get", key, "coins", "--timeout-ms=2000")
    return result.stdout.strip() if result.returncode == 0 else "refused"


with FaultCluster(node_count=REPLICA_COUNT, shard_count=REPLICA_COUNT) as cluster:
    cluster.start_cluster()
    for key in KEYS:
        cluster.require_command("set", key, "coins", "100")
    cluster.stop_nodes(1)
    shutil.copytree(cluster.get_data_directory(1), cluster.directory / "copy-1")
    cluster.start_nodes(1)
    cluster.require_health()

    cluster.stop_nodes(*OUTDATED_IDS)
    for node_id in ADDED_IDS:
        cluster.start_additional_node(node_id)
    cluster.require_command("node", "add", *ADDED_IDS, "--no-wait")
    cluster.require_command("node", "drain", *EMPTIED_IDS, *OUTDATED_IDS)
    for key in KEYS:
        cluster.require_command("set", key, "coins", "150")
    time.sleep(2)

    cluster.stop_nodes(1, *EMPTIED_IDS, *ADDED_IDS)
    for node_id in (*FOUNDER_IDS, *ADDED_IDS):
        cluster.clear_runtime_directory(node_id)
    for node_id in EMPTIED_IDS:
        shutil.rmtree(cluster.get_data_directory(node_id))
    if "--control" not in sys.argv:
        shutil.rmtree(cluster.get_data_directory(1))
        (cluster.directory / "copy-1").rename(cluster.get_data_directory(1))
    cluster.start_nodes(*FOUNDER_IDS)
    wait_until(lambda: read_coins(cluster, KEYS[0]) != "refused", 12)
    values = collections.Counter(read_coins(cluster, key) for key in KEYS)
    report_result(
        set(values) <= {"150", "refused"},
        f"strong reads of coins: {dict(values)}, is_healthy={cluster.is_healthy()}",
    )
