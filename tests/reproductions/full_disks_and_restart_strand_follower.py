"""On full disks, deletions work and free space, and writes resume by themselves.

A nearly full disk retains no WAL. After a restart, a follower that was a few entries behind
therefore needs a snapshot, which is a second copy of the shard and does not fit. It never applies
the deletions, so its disk stays full.

Steps, with 3 nodes on disks of 192 MiB, 2 shards and default settings:
1. Store records until `disk_full`.
2. Kill node 3, delete 20 records, and take two checkpoints. Kill the other nodes, and start all.
3. Delete half of the records.

Expected: within 60 s, writes to both shards succeed and the cluster is healthy. No node runs out of
space.
Got: node 3 stays full and behind, and the shards refuse every addition with `disk_full`.
--control kills node 3 together with the others.
"""

import os
import sys
import time

from report_support import (
    Client,
    Request,
    TandemKVError,
    enter_network_namespace,
    report_result,
    try_request,
    wait_until,
)
from storage_support import StorageCluster

enter_network_namespace()

with StorageCluster(3, 2) as cluster:
    cluster.mount_data_directories(192)
    cluster.start_cluster()
    client = Client(cluster.config)

    def is_applied(request):
        return not isinstance(try_request(client, request), TandemKVError)

    def delete_records(indexes):
        for index in indexes:
            assert wait_until(
                lambda: is_applied(Request(timeout=3).delete_record(f"player:{index}")), 20
            ), index

    record_count = 0
    while wait_until(
        lambda: is_applied(
            Request().set_field(f"player:{record_count}", "save", os.urandom(100000))
        ),
        6,
    ):
        record_count += 1
    if "--control" not in sys.argv:
        cluster.stop_nodes(3)
    for start in 0, 10:
        delete_records(range(start, start + 10))
        time.sleep(1)
        cluster.require_command("scan", "absent")  # Starts a checkpoint.
        time.sleep(2)
    cluster.stop_nodes(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    time.sleep(5)
    delete_records(range(20, record_count, 2))
    is_writable = wait_until(
        lambda: all(
            is_applied(Request(timeout=2).set_field(f"probe:{index}", "coins", 1))
            for index in range(8)
        ),
        60,
    )
    is_healthy = wait_until(cluster.is_healthy, 10)
    exhausted_nodes = [
        node_id for node_id in cluster.founder_ids if "No space left" in cluster.read_log(node_id)
    ]
    print(cluster.run_command("status").stdout)
    print(
        "snapshots:",
        sum(cluster.read_log(node_id).count("sends a snapshot") for node_id in cluster.founder_ids),
    )
    report_result(
        is_writable and is_healthy and not exhausted_nodes,
        (
            f"after deleting half of {record_count} records: is_writable={is_writable},"
            f" is_healthy={is_healthy}, ENOSPC on nodes {exhausted_nodes}, store MiB per node:"
            f" {[cluster.count_store_bytes(node_id) >> 20 for node_id in cluster.founder_ids]}"
        ),
    )
