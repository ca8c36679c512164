"""The runtime marker verifies a node whose store/ is an old copy, if its wal/ is current.

Promise: a minority of old disks loses no strong write, an old disk is not served from.
Steps: write coins=100 on five nodes. Start node 6, and copy its store/ while it is stopped, as a
snapshot of the store's volume would. Run `node replace 1 6`, so that node 6 installs snapshots.
Kill nodes 4 and 5, and write coins=150 on nodes 2, 3 and 6. Kill those. Put the old store/ back on
node 6, which is now the only old disk. Start nodes 4, 5 and 6, and read. Start nodes 2 and 3, and
read. No machine reboots.
Expected: the first reads are refused, the second return 150, and no node exits.
Got: the first strong reads return 100, and the acknowledged writes are lost or nodes 2 and 3 abort.
--control puts back the old wal/ too, which the marker detects.
"""

import shutil
import time

from membership_support import IS_CONTROL, MembershipCluster, copy_directory
from report_support import report_result, wait_until

with MembershipCluster() as cluster:
    cluster.start_cluster()
    cluster.write_coins(100)
    cluster.start_additional_node(6)
    assert wait_until(lambda: "now belongs to" in cluster.read_log(6), 20), "node 6 has not joined"
    cluster.terminate_nodes(6)
    data_directory, old_copy = cluster.get_data_directory(6), cluster.directory / "old-copy"
    copy_directory(data_directory, old_copy)
    cluster.start_nodes(6)
    cluster.wait_until_listening(6, start_count=2)
    cluster.require_command("node", "replace", 1, 6)
    cluster.terminate_nodes(1)
    del cluster.nodes[1]
    cluster.require_health()
    cluster.stop_nodes(4, 5)
    time.sleep(2)
    cluster.write_coins(150)
    cluster.stop_nodes(2, 3, 6)
    for name in ("store", "wal") if IS_CONTROL else ("store",):
        shutil.rmtree(data_directory / name)
        (old_copy / name).rename(data_directory / name)
    cluster.start_nodes(4, 5, 6)
    time.sleep(5)
    first_counts = cluster.read_coins()
    print("node 6 detects the old disk:", "corrupt or old disk" in cluster.read_log(6))
    cluster.start_nodes(2, 3)
    wait_until(lambda: cluster.read_coins() == {"150": 40}, 15)
    second_counts = cluster.read_coins()
    # Node 6 may refuse the old store with exit status 1.
    exited_nodes = {
        node_id: code
        for node_id, code in cluster.list_exited_nodes().items()
        if (node_id, code) != (6, 1)
    }
    for node_id in exited_nodes:
        print(*[line for line in cluster.read_log(node_id).splitlines() if ".cc:" in line][-1:])
    report_result(
        not {"100", None} & set(first_counts) and second_counts == {"150": 40} and not exited_nodes,
        (
            f"after coins=150 was acknowledged, nodes 4, 5 and 6 answer {first_counts}, "
            f"and all nodes {second_counts}; exited nodes: {exited_nodes}"
        ),
    )
