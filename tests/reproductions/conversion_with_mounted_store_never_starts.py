"""A node whose store/ is a mount point never starts if the conversion finds a damaged shard.

Promise: an unreadable shard is rebuilt, and the old files are kept.
Steps, in a private mount namespace: 3 nodes of release 0.1.0 (RELEASE_DIRECTORY), of which node 1
has a volume mounted at store/. Stop them, flip one bit in a table file of node 1, and start 0.2.0.
Expected: node 1 starts, and the cluster becomes healthy.
Got: it exits with "cannot create hard link: Invalid cross-device link", at every start, and each
leaves another store.corrupt-N.
--control: store/ is an ordinary directory.
"""

import os
import signal
import subprocess
import sys

from backup_support import select_release
from report_support import FaultCluster, enter_network_namespace, report_result, wait_until

enter_network_namespace()
is_control = "--control" in sys.argv

with FaultCluster(node_count=3, shard_count=4) as cluster:
    store_directory = cluster.get_data_directory(1) / "store"
    store_directory.mkdir(parents=True)
    if not is_control:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", store_directory], check=True)
    try:
        select_release(is_old=True)
        cluster.start_nodes(*cluster.founder_ids)
        cluster.require_health()
        for index in range(40):
            cluster.require_command("set", f"player:{index}", "save", os.urandom(5000).hex())
        cluster.require_command("scan")  # Runs a checkpoint.
        cluster.stop_nodes(*cluster.founder_ids, signal_number=signal.SIGTERM)
        table_path = max(store_directory.glob("*.sst"), key=os.path.getsize)
        contents = bytearray(table_path.read_bytes())
        contents[len(contents) // 3] ^= 1
        table_path.write_bytes(contents)
        select_release(is_old=False)
        cluster.start_nodes(*cluster.founder_ids)
        wait_until(lambda: cluster.nodes[1].poll() is not None or cluster.is_healthy(), 40)
        report_result(
            cluster.nodes[1].poll() is None and cluster.is_healthy(),
            (
                f"exit status of node 1: {cluster.nodes[1].poll()};"
                f" {cluster.read_log(1).splitlines()[-1][:130]}"
            ),
        )
    finally:
        if not is_control:
            subprocess.run(["umount", "--lazy", store_directory])
