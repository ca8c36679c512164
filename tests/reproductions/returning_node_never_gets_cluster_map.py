#!/usr/bin/env python3
"""A node that was down while the others were replaced keeps its old cluster map for ever.

Promise (docs/operations.md): running nodes learn the address of an added node from the cluster, and
a node that returns after an absence needs no procedure.
Steps: of four nodes with three replicas per shard, stop the one without a replica of the metadata
shard. Replace the other three, and start it again with its own, unchanged configuration file.
Expected: it gets the cluster map from the new nodes, to which it has links, and `status --check`
passes.
Got: its map_version stays 0. `status` blames its clock, and calls it unfit to lead.

--control: the node starts with the file that lists the new nodes.
"""

import signal

from membership_support import IS_CONTROL, MembershipCluster
from report_support import fetch_metric, report_result, wait_until

with MembershipCluster(node_count=4, replica_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    cluster.write_coins(100)
    old_ids = cluster.get_status()["metadata_shard"]["voters"]
    (absent_id,) = set(cluster.founder_ids) - set(old_ids)
    old_config = cluster.directory / "old.toml"
    old_config.write_text(cluster.config.read_text())
    cluster.terminate_nodes(absent_id)
    for new_id, old_id in enumerate(old_ids, 5):
        cluster.start_additional_node(new_id)
        cluster.wait_until_listening(new_id, 1)
        cluster.require_command("node", "replace", old_id, new_id)
        cluster.stop_nodes(old_id, signal_number=signal.SIGTERM)
    new_config = cluster.config
    cluster.config = new_config if IS_CONTROL else old_config
    cluster.start_nodes(absent_id)
    cluster.config = new_config
    cluster.wait_until_listening(absent_id, 2)
    map_version = cluster.get_status()["map_version"]
    has_map = wait_until(lambda: fetch_metric(absent_id, "map_version") >= map_version, 40)
    print(cluster.run_command("status").stdout)
    report_result(has_map, f"node {absent_id} has map_version="
                  f"{fetch_metric(absent_id, 'map_version'):.0f}; the cluster has {map_version}")
