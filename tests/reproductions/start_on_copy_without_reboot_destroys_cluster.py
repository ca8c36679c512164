#!/usr/bin/env python3
"""A failed start on a fresh copy, without a reboot, excludes the original disk for good.

Promise (docs/operations.md): if a disk is the current one, because the node ran on another copy in
between, `shard vouch NODE` accepts it.

Steps, as in an abandoned move to new volumes, with 3 nodes:
1. Write coins=150, stop all nodes with SIGTERM, and copy their data directories.
2. Start each node on its copy while its metrics port is in use. It exits with 1 before it listens,
   so it has sent no message.
3. Delete the copies. Start all nodes on their original directories.
4. Run `shard vouch` for each node, and read. Reboot all nodes, vouch again, and read.

Expected: 150, since the originals are intact and hold every write and vote.
Got: `shard vouch` skips every replica, and no shard serves again.
--control leaves out step 2.
"""

import shutil
import socket
import time

from membership_support import IS_CONTROL, MembershipCluster, copy_directory
from report_support import BASE_PORT, report_result, wait_until

NODE_IDS = (1, 2, 3)
EXPECTED_COUNTS = {"150": 40}


def start_and_vouch():
    """Returns the counts of the values that strong reads get."""
    cluster.start_nodes(*NODE_IDS)
    time.sleep(3)
    for target in (*NODE_IDS, "--all"):
        result = cluster.run_command("shard", "vouch", target, "--disk-is-current",
                                     "--former-machine-is-reset")
        print(result.stdout, result.stderr, end="")
    wait_until(lambda: cluster.read_coins() == EXPECTED_COUNTS, 8)
    return cluster.read_coins()


with MembershipCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    cluster.write_coins(150)
    cluster.terminate_nodes(*NODE_IDS)
    for node_id in () if IS_CONTROL else NODE_IDS:
        copy_path = cluster.directory / f"copy-{node_id}"
        copy_directory(cluster.get_data_directory(node_id), copy_path)
        cluster.data_directories[node_id] = copy_path
        with socket.create_server(("127.0.0.1", BASE_PORT + 100 + node_id)):
            cluster.start_nodes(node_id)
            assert cluster.nodes[node_id].wait(30) == 1, cluster.read_log(node_id)
        shutil.rmtree(copy_path)
    cluster.data_directories.clear()
    counts = start_and_vouch()
    if counts != EXPECTED_COUNTS:
        cluster.stop_nodes(*NODE_IDS)
        for node_id in NODE_IDS:
            cluster.clear_runtime_directory(node_id)
        counts = start_and_vouch()
    print(cluster.run_command("status").stdout)
    report_result(counts == EXPECTED_COUNTS, f"strong reads on the original disks: {counts}")
