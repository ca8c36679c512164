"""Removed nodes that restart on copies from before the upgrade form a second cluster, and serve old
data.

Promise: once a node has the id, its pre-upgrade copy is refused. Removed nodes that restart on old
copies do not serve their former shards if they reach a current node.
Steps: nodes 1 to 3 of release 0.1.0 (RELEASE_DIRECTORY) store coins=100. Stop them, copy their
directories, and upgrade. Replace them with nodes 4 to 6, and set coins=70. Nodes 1 to 3 then reboot
on the copies, and can reach nodes 4 to 6. New clients with the cluster's configuration file read
and increment the field.
Expected: each strong read gives 70 or fails, and each acknowledged increment is in the cluster.
Got: nodes 1 to 3 assign themselves a second cluster id. Strong reads give 100, and acknowledged
increments are lost.
--control: the copies are taken directly after the upgrade.
"""

import shutil
import signal
import sys
import time

from backup_support import select_release
from report_support import FaultCluster, report_result, wait_until

is_control = "--control" in sys.argv


def copy_directories():
    for node_id in cluster.founder_ids:
        shutil.copytree(cluster.get_data_directory(node_id), cluster.directory / f"copy-{node_id}")


with FaultCluster(node_count=3, shard_count=4) as cluster:
    select_release(is_old=True)
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_health()
    cluster.require_command("set", "player:1", "coins", 100)
    cluster.stop_nodes(*cluster.founder_ids, signal_number=signal.SIGTERM)
    if not is_control:
        copy_directories()
    select_release(is_old=False)
    cluster.start_nodes(*cluster.founder_ids)
    assert wait_until(lambda: cluster.is_healthy() and not cluster.get_status()["legacy_nodes"], 40)
    if is_control:
        cluster.stop_nodes(*cluster.founder_ids, signal_number=signal.SIGTERM)
        copy_directories()
        cluster.start_nodes(*cluster.founder_ids)
        cluster.require_health()
    for node_id in cluster.founder_ids:
        cluster.start_additional_node(node_id + 3)
        cluster.require_command("node", "replace", node_id, node_id + 3)
    cluster.stop_nodes(*cluster.founder_ids)
    cluster.require_command("set", "player:1", "coins", 70)

    for node_id in cluster.founder_ids:
        shutil.rmtree(cluster.get_data_directory(node_id))
        (cluster.directory / f"copy-{node_id}").rename(cluster.get_data_directory(node_id))
        cluster.clear_runtime_directory(node_id)
        (cluster.directory / f"log-{node_id}").write_text("")
    cluster.start_nodes(*cluster.founder_ids)
    time.sleep(8)
    reads = [cluster.run_command("get", "player:1", "coins") for _ in range(5)]
    values = [int(read.stdout) for read in reads if read.returncode == 0]
    acknowledged_count = sum(
        cluster.run_command("increment", "player:1", "wins", 1).returncode == 0 for _ in range(5)
    )
    print(*(line for line in cluster.read_log(1).splitlines() if "belongs to" in line), sep="\n")
    cluster.stop_nodes(*cluster.founder_ids)
    assert wait_until(lambda: cluster.run_command("get", "player:1", "coins").stdout == "70\n", 30)
    stored_count = int(cluster.run_command("get", "player:1", "wins").stdout or 0)
    report_result(
        all(value == 70 for value in values) and stored_count >= acknowledged_count,
        (
            f"strong reads of coins=70 gave {values}; {stored_count} of"
            f" {acknowledged_count} acknowledged increments are in the cluster"
        ),
    )
