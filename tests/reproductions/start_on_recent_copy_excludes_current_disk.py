"""One start on a recent copy excludes the current disk for good, and `shard vouch` skips it.

Promise: a start on other files leaves the current disk usable. A node whose WAL ends before the
marker is excluded "until they have caught up, or an operator vouches for the node".
Steps: three nodes. Write coins=150, stop all nodes, copy the data directories of nodes 1 and 2, and
reboot. Start nodes 1 and 2 on the copies, where no shard can serve, and stop them. Start all nodes
on their own directories. Run the `shard vouch` that the log of a node recommends. Read.
Expected: 150, since no write was acknowledged on a copy.
Got: the log recommends `shard vouch`, which skips every replica. No shard serves again, also after
a reboot.
--control leaves out the start on the copies.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster, copy_directory
from report_support import report_result, wait_until

with MembershipCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    cluster.write_coins(150)
    cluster.terminate_nodes(1, 2, 3)
    for node_id in (1, 2, 3):
        cluster.clear_runtime_directory(node_id)
    if not IS_CONTROL:
        for node_id in (1, 2):
            copy_path = cluster.directory / f"copy-{node_id}"
            copy_directory(cluster.get_data_directory(node_id), copy_path)
            cluster.data_directories[node_id] = copy_path
        cluster.start_nodes(1, 2)
        for node_id in (1, 2):
            cluster.wait_until_listening(node_id, 2)
        cluster.terminate_nodes(1, 2)
        cluster.data_directories.clear()
    cluster.start_nodes(1, 2, 3)
    time.sleep(3)
    for node_id in (1, 2):
        if "shard vouch" in cluster.read_log(node_id):
            result = cluster.run_command("shard", "vouch", node_id, "--disk-is-current",
                                         "--former-machine-is-reset")
            print(result.stdout, result.stderr, end="")
    wait_until(lambda: cluster.read_coins() == {"150": 40}, 15)
    counts = cluster.read_coins()
    print(cluster.run_command("status").stdout)
    report_result(counts == {"150": 40}, f"strong reads on the original disks: {counts}")
