"""During a move, one old disk and two drained nodes elect a leader that lacks committed entries.

Promise: a minority of old disks loses no strong write, drained nodes do not serve their former
shards if they reach a current node.
Steps: one shard with replica_count=3 on nodes 1 to 3. Write coins=100, and copy the disk of node 1.
Node 3 dies, and is drained onto node 4. Node 2 is drained onto node 5, and gets a new, empty disk.
Write coins=150 on nodes 1, 4 and 5. Start a move from node 5 to node 6, during which all machines
lose power. Nodes 1 to 4 return, node 1 on its old copy; of the voters 1, 4 and 5 that is the only
disk fault, and the current node 4 answers. Read. Start nodes 5 and 6.
Expected: the first reads are refused, the second return 150, and no node exits.
Got: nodes 1 to 3 elect a leader in their former view. Strong reads return 100, and node 4 aborts.
--control leaves out the move.
"""

import shutil
import time

from membership_support import IS_CONTROL, MembershipCluster, copy_directory
from report_support import report_result, wait_until


def drain_onto_new_node(cluster, old_node_id, new_node_id):
    """Starts the moves. old_node_id stays in the cluster map as a drained node."""
    cluster.start_additional_node(new_node_id)
    cluster.require_command("node", "replace", old_node_id, new_node_id, "--no-wait")


with MembershipCluster(node_count=3, shard_count=1) as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.write_coins(100)
    cluster.terminate_nodes(1)
    copy_directory(cluster.get_data_directory(1), cluster.directory / "old-copy")
    cluster.start_nodes(1)
    cluster.require_health()
    cluster.stop_nodes(3)
    for old_node_id, new_node_id in ((3, 4), (2, 5)):
        drain_onto_new_node(cluster, old_node_id, new_node_id)
        cluster.require_command("node", "rebalance")
    cluster.terminate_nodes(2)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.write_coins(150)
    if IS_CONTROL:
        cluster.start_additional_node(6)
    else:
        drain_onto_new_node(cluster, 5, 6)
    cluster.stop_nodes(6)
    time.sleep(2)
    assert bool(cluster.get_status()["moves"]) != IS_CONTROL, "the move ended before the power loss"
    cluster.stop_nodes(1, 4, 5)
    for node_id in range(1, 7):
        cluster.clear_runtime_directory(node_id)
    shutil.rmtree(cluster.get_data_directory(1))
    (cluster.directory / "old-copy").rename(cluster.get_data_directory(1))
    cluster.start_nodes(4)
    cluster.wait_until_listening(4, start_count=2)
    cluster.start_nodes(1, 2, 3)
    time.sleep(8)
    first_counts = cluster.read_coins()
    cluster.start_nodes(5, 6)
    wait_until(lambda: cluster.read_coins() == {"150": 40}, 15)
    second_counts = cluster.read_coins()
    exited_nodes = cluster.list_exited_nodes()
    for node_id in exited_nodes:
        print(*[line for line in cluster.read_log(node_id).splitlines() if ".cc:" in line][-1:])
    report_result(
        not {"100", None} & set(first_counts) and second_counts == {"150": 40} and not exited_nodes,
        (
            f"after coins=150 was acknowledged, nodes 1 to 4 answer {first_counts}, "
            f"and all nodes {second_counts}; exited nodes: {exited_nodes}"
        ),
    )
