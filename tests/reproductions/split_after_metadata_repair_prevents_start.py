"""After a node has repaired its metadata, a split on another node makes its next start fail.

Promise: docs/disk-format.md, Errors: metadata of which both copies are damaged is written again
from memory. `status --check` passes after that repair.
Trigger: replica_count = 1. One byte changes in both copies of node 2's metadata tables, and a scrub
repairs them. A shard of node 1 is then split, and node 2 is restarted with SIGTERM.
Cause: DamageHandler::rewrite_metadata (src/worker/damage_handler.cc) leaves the damaged table in
place, and hides only the keys of the shards that exist then. A start also looks up the child's
keys.
--control leaves out the split.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result, wait_until
from storage_support import invert_bytes

with MembershipCluster(2, 1, shard_count=2, scrub_interval="3s") as cluster:
    cluster.start_nodes(1, 2)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.write_coins(100)
    assert cluster.get_status()["shards"][0]["leader"] == 1
    time.sleep(4)
    for copy_path in (cluster.get_data_directory(2) / "store").glob("*.copy"):
        invert_bytes(copy_path, 10)
        invert_bytes(copy_path.with_suffix(".table"), 10)
    assert wait_until(lambda: "replaces damaged metadata" in cluster.read_log(2), 20), (
        "no scrub finds the damage"
    )
    time.sleep(3)
    cluster.require_health()
    if not IS_CONTROL:
        cluster.require_command("shard", "split", 0)
    time.sleep(3)
    print("repairs:", cluster.read_log(2).count("replaces damaged metadata"))
    cluster.terminate_nodes(2)
    cluster.start_nodes(2)
    wait_until(lambda: cluster.nodes[2].poll() is not None or cluster.is_healthy(), 15)
    print(cluster.read_log(2).strip().split("\n")[-1])
    report_result(cluster.is_healthy(), f"after the restart: exit_status={cluster.nodes[2].poll()}")
