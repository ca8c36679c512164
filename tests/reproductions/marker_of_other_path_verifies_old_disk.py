"""The runtime marker of an earlier data path verifies an old disk.

Promise: a minority of old disks loses no strong write, an old disk is not served from.
Steps: five nodes with one runtime directory each, and no reboot. Write coins=100. Stop node 1, copy
its data directory to a second path, and start it there. Kill nodes 4 and 5, and write coins=150 on
nodes 1 to 3. Kill those. Start node 1 on its first path, which is now the only old disk, and nodes
4 and 5. Read. Start nodes 2 and 3. Read.
Expected: the first reads are refused, the second return 150, and no node exits.
Got: the first strong reads return 100. Afterwards the writes are lost, or nodes abort at
raft.cc:110.
--control puts the old copy at the second path instead, where the marker detects it.
"""

import shutil
import time

from membership_support import IS_CONTROL, MembershipCluster, copy_directory
from report_support import report_result, wait_until

with MembershipCluster() as cluster:
    cluster.start_cluster()
    cluster.write_coins(100)
    first_path, second_path = cluster.get_data_directory(1), cluster.directory / "larger-volume"
    cluster.terminate_nodes(1)
    copy_directory(first_path, second_path)
    cluster.data_directories[1] = second_path
    cluster.start_nodes(1)
    cluster.require_health()
    cluster.stop_nodes(4, 5)
    time.sleep(2)
    cluster.write_coins(150)
    cluster.stop_nodes(1, 2, 3)
    if IS_CONTROL:
        shutil.rmtree(second_path)
        first_path.rename(second_path)
    else:
        cluster.data_directories[1] = first_path
    cluster.start_nodes(1, 4, 5)
    time.sleep(5)
    first_counts = cluster.read_coins()
    cluster.start_nodes(2, 3)
    wait_until(lambda: cluster.read_coins() == {"150": 40}, 15)
    second_counts = cluster.read_coins()
    # Node 1 may refuse the old disk with exit status 1.
    exited_nodes = {
        node_id: code
        for node_id, code in cluster.list_exited_nodes().items()
        if (node_id, code) != (1, 1)
    }
    for node_id in exited_nodes:
        print(*[line for line in cluster.read_log(node_id).splitlines() if ".cc:" in line][-1:])
    report_result(
        not {"100", None} & set(first_counts) and second_counts == {"150": 40} and not exited_nodes,
        (
            f"after coins=150 was acknowledged, nodes 1, 4 and 5 answer {first_counts}, "
            f"and all nodes {second_counts}; exited nodes: {exited_nodes}"
        ),
    )
