"""The documented remedy for a founder that does not answer makes every other node refuse to start.

Promise: docs/operations.md, Creating a cluster: if some nodes do not answer and the others are
empty, the command fails; "Start them, or take them out of every copy of the file". A disaster
recovery always reaches this state if a founder's machine was ever replaced, since "founders stay in
the configuration for ever".

Steps: the file lists six founders, of which node 6 is gone. Start five on empty directories.
`cluster create` fails. Take node 6 out of the file and run `cluster create`. If that fails, restart
the nodes and run it again.

Expected: the cluster is created.
Got: without a restart, "the configuration of node 1 differs". After it, each node exits with
"replica_count, or the ids, zones or hosts of the founding nodes, differ from those that the data
directory was created with", although no cluster was ever created. Neither message says that the
directories must be emptied.
--control takes node 6 out before the first start.
"""

import signal
import sys
import time

from report_support import FaultCluster, report_result

RUNNING_IDS = (1, 2, 3, 4, 5)


def remove_last_founder():
    cluster.founder_ids.remove(6)
    del cluster.addresses[6]
    cluster.write_config()


with FaultCluster(node_count=6, shard_count=6) as cluster:
    if "--control" in sys.argv:
        remove_last_founder()
    cluster.start_nodes(*RUNNING_IDS)
    time.sleep(2)
    if 6 in cluster.founder_ids:
        assert cluster.run_command("cluster", "create", "--wait-seconds", 2).returncode == 1
        remove_last_founder()
    result = cluster.run_command("cluster", "create", "--wait-seconds", 5)
    if result.returncode != 0:
        print("without a restart:", result.stderr.strip())
        cluster.stop_nodes(*RUNNING_IDS, signal_number=signal.SIGTERM)
        cluster.start_nodes(*RUNNING_IDS)
        result = cluster.run_command("cluster", "create", "--wait-seconds", 5)
    exited_ids = [node_id for node_id in RUNNING_IDS if cluster.nodes[node_id].poll() is not None]
    report_result(
        result.returncode == 0,
        f"exited nodes: {exited_ids}; node 1: {cluster.read_log(1).splitlines()[-1]}",
    )
