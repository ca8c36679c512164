"""After a node was rebuilt on another machine, its former machine still verifies its old disk.

Promise: a minority of old disks loses no strong write.
Steps: write coins=100 on five nodes. The process of node 1 crashes on machine A. Start node 1 on
machine B, with an empty disk and the same address and paths, as docs/operations.md says for a lost
disk. Kill nodes 4 and 5, and write coins=150 on nodes 1 to 3. Kill those. Start node 1 on machine A
again, which has not rebooted and has the only old disk, and nodes 4 and 5. Read. Start nodes 2 and
3. Read. A machine is a data directory and a runtime directory here. Both keep their paths, so no
naming of markers helps.
Expected: the first reads are refused, the second return 150, and no node exits.
Got: the first strong reads return 100, although nodes 4 and 5 have logged a later boot id of node
1. The writes are lost, and nodes 2 and 3 abort.
--control reboots machine A.
"""

import shutil
import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result, wait_until

with MembershipCluster() as cluster:
    cluster.start_cluster()
    cluster.write_coins(100)
    directories = (cluster.get_data_directory(1), cluster.get_runtime_directory(1))
    cluster.stop_nodes(1)
    for directory in directories:
        directory.rename(directory.with_suffix(".machine-a"))
    cluster.start_nodes(1)
    cluster.wait_until_listening(1, start_count=2)
    time.sleep(2)
    cluster.require_health()
    cluster.stop_nodes(4, 5)
    time.sleep(2)
    cluster.write_coins(150)
    cluster.stop_nodes(1, 2, 3)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".machine-a").rename(directory)
    if IS_CONTROL:
        cluster.clear_runtime_directory(1)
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
