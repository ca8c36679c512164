"""Drained nodes on old copies serve their former shards while those have a move, beside the healthy
current replicas.

Promise: drained nodes that restart on old copies do not serve their former shards if they reach a
current node.
Steps: write coins=100, and copy the disks of all founders. Drain them onto new nodes, stop them,
and write coins=150. Run `node add --no-wait` for a further node, and pause it, so that its moves
last as those of large shards do. Reboot the drained founders on their old copies. All current
voters run and answer. Read with new clients for 5 s.
Expected: no strong read returns 100, and no current node exits.
Got: the founders elect leaders for the moving shards, and strong reads return 100. REPLICA_COUNT
(1) is also the number of founders. --control leaves out `node add`.
"""

import collections
import os
import shutil
import signal
import time

from membership_support import IS_CONTROL, MembershipCluster, copy_directory
from report_support import report_result

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", 1))

# Without the setting, an old sole replica would wait for a vouch whatever the map says.
with MembershipCluster(node_count=REPLICA_COUNT, shard_count=8,
                       trust_disks_after_reboot=REPLICA_COUNT == 1) as cluster:
    founder_ids = cluster.founder_ids
    current_ids = [node_id + REPLICA_COUNT for node_id in founder_ids]
    added_id = 2 * REPLICA_COUNT + 1
    cluster.start_cluster()
    cluster.write_coins(100)
    cluster.terminate_nodes(*founder_ids)
    for node_id in founder_ids:
        copy_directory(
            cluster.get_data_directory(node_id), cluster.directory / f"old-copy-{node_id}"
        )
    cluster.start_cluster()
    for node_id in (*current_ids, added_id):
        cluster.start_additional_node(node_id)
    cluster.require_command("node", "add", *current_ids, "--no-wait")
    cluster.require_command("node", "drain", *founder_ids, timeout_seconds=120)
    cluster.terminate_nodes(*founder_ids)
    cluster.write_coins(150)
    if not IS_CONTROL:
        cluster.require_command("node", "add", added_id, "--no-wait")
    cluster.nodes[added_id].send_signal(signal.SIGSTOP)
    time.sleep(1)
    assert IS_CONTROL or cluster.get_status()["moves"], "the moves ended before the pause"
    for node_id in founder_ids:
        shutil.rmtree(cluster.get_data_directory(node_id))
        (cluster.directory / f"old-copy-{node_id}").rename(cluster.get_data_directory(node_id))
        cluster.clear_runtime_directory(node_id)
    cluster.start_nodes(*founder_ids)
    counts = collections.Counter()
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        counts.update(cluster.read_coins(timeout_seconds=1))
    exited_nodes = {
        node_id: code
        for node_id, code in cluster.list_exited_nodes().items()
        if node_id in current_ids
    }
    report_result(
        not {"100", None} & set(counts) and not exited_nodes,
        (
            f"strong reads after coins=150 was acknowledged: {dict(counts)}; exited current nodes:"
            f" {exited_nodes}"
        ),
    )
