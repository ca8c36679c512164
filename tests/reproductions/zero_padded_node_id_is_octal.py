"""The command line reads a number with a leading zero as octal, so `node remove 010` removes node
8.

Promise (docs/operations.md, Changing nodes): `node remove ID` drains that node and deletes it from
the map.

Steps: five founders, and the added nodes 8 and 10. Run `tandemkv node remove 010`, as a script does
that takes the id from a zero-padded host name such as kv-010. With --control the argument is 10.

Expected: node 10 is removed, or the command is refused. Node 8 stays.
Got: exit status 0. Node 8 is drained and removed, and node 10 stays.
"""

import sys
import time

from report_support import FaultCluster, report_result

with FaultCluster() as cluster:
    cluster.start_cluster()
    for node_id in (8, 10):
        cluster.start_additional_node(node_id)
    cluster.require_command("node", "add", 8, 10, timeout_seconds=90)
    result = cluster.run_command(
        "node", "remove", "10" if "--control" in sys.argv else "010", timeout_seconds=90
    )
    time.sleep(2)
    node_ids = [node["id"] for node in cluster.get_status()["nodes"]]
report_result(
    8 in node_ids and (10 in node_ids) == (result.returncode != 0),
    f"exit status {result.returncode}, nodes {node_ids}, output {result.stdout.splitlines()[-1:]}",
)
