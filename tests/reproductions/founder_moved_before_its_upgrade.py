"""A founder whose address changes with its first start of 0.3.0 does not start.

Promise: CHANGELOG.md: "A founder without a `host` key can move to another machine".
docs/operations.md, Placement: "An address may change: edit it in every copy of the configuration,
and restart the nodes."
Steps: six founders of release 0.2.0 without a `host` key; nodes 5 and 6 share a machine. Stop
node 5, as after a failure of its machine, and upgrade the others. Give node 5 another IP address,
restart the others with that file, and start node 5 on its disk with this build.
Expected: the cluster becomes healthy.
Got: node 5 exits with "the ids, zones or hosts of the founding nodes differ".
PREVIOUS_RELEASE_DIRECTORY names a built checkout of 0.2.0.
--control upgrades node 5 before it stops.
"""

import os
import subprocess
from pathlib import Path

import report_support
from membership_support import IS_CONTROL, MembershipCluster
from report_support import BASE_PORT, BINARY, enter_network_namespace, report_result, wait_until

enter_network_namespace()
for machine_number in range(1, 7):
    subprocess.run(["ip", "address", "add", f"10.0.{machine_number}.1/32", "dev", "lo"], check=True)


def restart_nodes(*node_ids):
    for node_id in node_ids:
        start_count = cluster.read_log(node_id).count("listens on")
        cluster.terminate_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.wait_until_listening(node_id, start_count + 1)


with MembershipCluster(6, shard_count=6, top_level_keys="trusted_network = true") as cluster:
    cluster.addresses = {
        node_id: f"10.0.{min(node_id, 5)}.1:{BASE_PORT + node_id}" for node_id in range(1, 7)
    }
    cluster.write_config()
    report_support.BINARY = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"]) / "build/bin/tandemkv"
    cluster.start_cluster()
    report_support.BINARY = BINARY
    if IS_CONTROL:
        restart_nodes(5)
        cluster.require_health()
    cluster.terminate_nodes(5)
    restart_nodes(1, 2, 3, 4, 6)
    cluster.addresses[5] = f"10.0.6.1:{BASE_PORT + 5}"
    cluster.write_config()
    restart_nodes(1, 2, 3, 4, 6)
    cluster.start_nodes(5)
    wait_until(lambda: cluster.list_exited_nodes() or cluster.is_healthy(), 30)
    report_result(cluster.is_healthy(),
                  f"exited nodes: {cluster.list_exited_nodes()}; "
                  f"node 5: {cluster.read_log(5).splitlines()[-1]}")
