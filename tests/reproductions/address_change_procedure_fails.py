"""The documented change of a node's address is incomplete, and can stop every node.

Promise: docs/operations.md, Placement: "An address may change: edit it in every copy of the
configuration, and restart the nodes."

Steps: six founders without a `host` key, as in the example of docs/configuration.md; nodes 5 and 6
share a machine.
1. Change the port of node 3, and restart all nodes. Read `status --json`. Start node 7 at the free
address, and run `node add 7`.
2. Change the IP address of node 5, and restart all nodes.

Expected: `status` has the new address, node 7 is added, and the cluster serves after step 2.
Got: `status` shows the first address for ever, also in "cannot connect (ADDRESS)". `node add` fails
with "node 3 already has address". After step 2 all six nodes exit with "the ids, zones or hosts of
the founding nodes differ".
--control changes no address.
"""

import signal
import subprocess
import sys
import time

from report_support import (
    BASE_PORT,
    FaultCluster,
    enter_network_namespace,
    report_result,
    wait_until,
)

IS_CONTROL = "--control" in sys.argv
enter_network_namespace()
for machine_number in range(1, 8):
    subprocess.run(["ip", "address", "add", f"10.0.{machine_number}.1/32", "dev", "lo"], check=True)


def restart_with_address(node_id, address):
    running_ids = list(cluster.nodes)
    cluster.stop_nodes(*running_ids, signal_number=signal.SIGTERM)
    if not IS_CONTROL:
        cluster.addresses[node_id] = address
    cluster.write_config()
    cluster.start_nodes(*running_ids)


with FaultCluster(node_count=6, shard_count=6, top_level_keys="trusted_network = true") as cluster:
    cluster.addresses = {
        node_id: f"10.0.{min(node_id, 5)}.1:{BASE_PORT + node_id}" for node_id in range(1, 7)
    }
    cluster.write_config()
    cluster.start_cluster()
    failures = []

    first_address = cluster.addresses[3]
    restart_with_address(3, f"10.0.3.1:{BASE_PORT + 33}")
    cluster.require_health()
    if (reported_address := cluster.get_status()["nodes"][2]["address"]) != cluster.addresses[3]:
        failures.append(f"status reports {reported_address} for node 3 at {cluster.addresses[3]}")
    cluster.addresses[7] = f"10.0.3.1:{BASE_PORT + 7}" if IS_CONTROL else first_address
    cluster.write_config()
    cluster.start_nodes(7)
    time.sleep(2)
    if (result := cluster.run_command("node", "add", 7)).returncode != 0:
        failures.append(f"node add 7: {result.stderr.strip()}")

    restart_with_address(5, f"10.0.7.1:{BASE_PORT + 5}")
    if not wait_until(cluster.is_healthy, 20):
        exited_ids = [
            node_id for node_id, process in cluster.nodes.items() if process.poll() is not None
        ]
        failures.append(f"nodes {exited_ids} exited: {cluster.read_log(1).splitlines()[-1]}")
    report_result(not failures, "\n".join(failures))
