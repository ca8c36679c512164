"""`node add` accepts the id of a removed node.

docs/operations.md forbids this reuse: an empty node under a removed id counts as a disk fault for
replicas that missed the removal. The cluster map keeps no record of removed ids.
Steps: four nodes, replica_count = 3. Remove node 4, start it on an empty directory, and add it.
Expected: `node add` fails, and node 4 stays out of the map. Got: exit status 0.
--control adds node 5 instead, which must succeed.
"""

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result

NODE_ID = 5 if IS_CONTROL else 4

with MembershipCluster(node_count=4, replica_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    cluster.require_command("node", "remove", 4)
    cluster.stop_nodes(4)
    cluster.clear_runtime_directory(4)
    cluster.data_directories[4] = cluster.directory / "empty-disk"
    cluster.start_additional_node(NODE_ID)
    result = cluster.run_command("node", "add", NODE_ID)
    node_ids = [node["id"] for node in cluster.get_status()["nodes"]]
    report_result(
        (result.returncode == 0) == (NODE_ID in node_ids) == IS_CONTROL,
        f"`node add {NODE_ID}` exited with {result.returncode}; node_ids={node_ids}",
    )
