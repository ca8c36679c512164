"""After a node has rewritten damaged metadata, `purge` never ends on a healthy cluster.

Promise: `purge` runs while all nodes are up and healthy, or fails, and docs/disk-format.md, Errors:
metadata of which both copies are damaged is written again from memory.
Trigger: one byte changes in both copies of one metadata table of a running node. The node rewrites
its metadata, and `status --check` passes.
Cause: DamageHandler::rewrite_metadata (src/worker/damage_handler.cc) only hides the damaged table
under newer entries. The purge must merge that table (MergePlanner::advance_rewrite in
src/store/tables/merge_planner.cc), which fails at every retry, also after a restart.

Expected: `purge` exits within 45 s.
--control changes only one copy.
"""

import sys
import time

from report_support import report_result, wait_until
from storage_support import StorageCluster, invert_bytes

with StorageCluster(3, 1, scrub_interval="2s", checkpoint_interval="2s",
                    client_expiry="1s") as cluster:
    cluster.start_cluster()
    cluster.write_accounts(20, 100)
    time.sleep(3)
    for copy_path in cluster.list_store_files(3, "*.copy")[-1:]:
        invert_bytes(copy_path, 10)
        if "--control" not in sys.argv:
            invert_bytes(copy_path.with_suffix(".table"), 10)
    assert "--control" in sys.argv or wait_until(
        lambda: "replaces damaged metadata" in cluster.read_log(3), 20), "the damage is not found"
    time.sleep(2)
    cluster.require_health()
    if "--restart" in sys.argv:
        cluster.stop_nodes(3)
        cluster.start_nodes(3)
        cluster.require_health()
    purge = cluster.spawn_process("purge", "purge")
    has_exited = wait_until(lambda: purge.poll() is not None, 45)
    print(cluster.read_log("purge"), cluster.run_command("status").stdout)
    report_result(has_exited, f"purge has exit_status={purge.poll()} after at most 45 s, and "
                  f"is_healthy={cluster.is_healthy()}")
