"""A store/ from before a split, beside the current wal/, ends the node with a C++ range error.

Promise: rule V11: a node on an old store/ either recovers from its WAL, or names the old directory
and the remedy. It loses no data either way.
Trigger: a node's store/ is put back from a copy, as from a snapshot of that volume. The shard has
split since the copy, and the WAL still has the copy's cursor.
Cause: Worker::recover_replicas (src/worker/worker.cc) opens a replica for each WAL record, and
ReplicaSet::open_replica (src/worker/replica_set.cc) calls at() on a vector that the stored table of
splits has sized.

--control leaves out the split.
"""

import shutil
import signal
import sys

from report_support import report_result, wait_until
from storage_support import StorageCluster

with StorageCluster(3, 1) as cluster:
    cluster.start_cluster()
    cluster.write_accounts(20, 100)
    cluster.stop_nodes(3, signal_number=signal.SIGTERM)
    store_directory = cluster.get_data_directory(3) / "store"
    shutil.copytree(store_directory, cluster.directory / "old-store")
    cluster.start_nodes(3)
    cluster.require_health()
    if "--control" not in sys.argv:
        print(cluster.require_command("shard", "split", 0, "--at", 2**31))
    cluster.write_accounts(20, 100)
    cluster.require_health()
    cluster.stop_nodes(3)
    shutil.rmtree(store_directory)
    shutil.copytree(cluster.directory / "old-store", store_directory)
    cluster.start_nodes(3)
    if not wait_until(lambda: cluster.nodes[3].poll() is not None, 3):
        report_result(wait_until(cluster.is_healthy, 30), "node 3 runs on the old store")
    message = cluster.read_log(3).strip().splitlines()[-1]
    report_result("store/" in message, f"node 3 exits with {cluster.nodes[3].poll()}: {message}")
