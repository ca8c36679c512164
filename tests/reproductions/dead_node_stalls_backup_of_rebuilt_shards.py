"""With one node down, a backup stops for 10 s at each shard that has a recently rebuilt replica.

Promise: BAK2. docs/rules/damage.md (D5) lets a backup wait only for the other running replicas.
Trigger: node 2 is rebuilt on an empty disk, and node 1 dies before a scrub has confirmed the new
copies. A low scrub_bytes_per_second stands for shards of gigabytes.
Cause: read_chunk (src/backup/cluster_reader.cc) asks for a third holder. list_holders
(src/backup/cluster_snapshot.cc) counts all running nodes as possible holders, and waits for
failover_timeout with the mutex of all jobs.
--control omits the rebuild.
"""

import shutil
import sys
import time

from report_support import FaultCluster, report_result

MAX_BACKUP_SECONDS = 9

with FaultCluster(node_count=3, shard_count=12, scrub_bytes_per_second="1KiB",
                  retained_wal_bytes=0, retained_log_bytes=0) as cluster:
    cluster.start_cluster()
    for node_id in (4, 5):
        cluster.start_additional_node(node_id)
    cluster.require_command("node", "add", 4, 5)
    cluster.require_health()
    cluster.write_accounts(1500, 20000)
    if "--control" not in sys.argv:
        cluster.stop_nodes(2)
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_nodes(2)
        time.sleep(2)
        cluster.require_health()
    shared_count = sum({1, 2} <= set(shard["voters"]) for shard in cluster.get_status()["shards"])
    assert shared_count > 0, "nodes 1 and 2 share no shard"
    cluster.stop_nodes(1)
    time.sleep(3)
    duration_seconds = cluster.time_command("backup", cluster.directory / "game.backup",
                                            timeout_seconds=150)
    report_result(duration_seconds is not None and duration_seconds < MAX_BACKUP_SECONDS,
                  f"duration_seconds={duration_seconds} shards_on_both_nodes={shared_count}")
