"""Store files take at most about 1.43 times the live data plus one partition.

The cells of an interrupted snapshot are deleted only by a later snapshot of that shard. If the
follower catches up from another leader's WAL instead, they stay for ever, also through restarts.

Steps, with 5 nodes and 1 shard. snapshot_bytes_per_second=20MiB makes the transfer last a few
seconds.
1. Store 120 MB, stop node 5, and write a little.
2. Give node 1 an empty directory. It is rebuilt and leads again, but its WAL lacks what node 5
needs.
3. Start node 5, which gets a snapshot. After 80% of it, restart node 1 with SIGTERM. Node 5 catches
up from a WAL.
4. Delete all records, restart node 5, and take checkpoints for 15 s.

Expected: node 5's store is as small as node 2's. Got: it keeps about 100 MB. --control does not
restart node 1.
"""

import shutil
import signal
import sys
import time

from report_support import Client, Request, fetch_metric, report_result, wait_until
from storage_support import StorageCluster

ACCOUNT_COUNT = 4000

with StorageCluster(5, 1, snapshot_bytes_per_second="20MiB", history_bytes=0) as cluster:
    cluster.start_cluster()
    cluster.require_command("shard", "transfer", 0, 1)
    cluster.write_accounts(ACCOUNT_COUNT)
    cluster.require_health()
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    time.sleep(2)
    cluster.stop_nodes(5, signal_number=signal.SIGTERM)
    cluster.write_accounts(10)
    cluster.run_command("shard", "compare")  # Starts a checkpoint.
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.start_nodes(1)
    time.sleep(3)
    assert wait_until(lambda: cluster.get_status()["shards"][0]["leader"] == 1, 60)
    old_bytes = cluster.count_store_bytes(5)
    cluster.start_nodes(5)
    assert wait_until(
        lambda: cluster.count_store_bytes(5) > old_bytes + (30 << 20), 30
    ), "node 5 got no snapshot"
    if "--control" not in sys.argv:
        cluster.stop_nodes(1, signal_number=signal.SIGTERM)
        time.sleep(2)
        cluster.start_nodes(1)
    cluster.require_health()
    assert "--control" in sys.argv or fetch_metric(5, "installed_snapshots_total") == 0, (
        "node 5 has installed a snapshot, instead of catching up from a WAL"
    )
    with Client(cluster.config) as client:
        session = client.open_session()
        for start in range(0, ACCOUNT_COUNT, 100):
            request = Request(timeout=20)
            for index in range(start, start + 100):
                request.delete_record(f"player:{index}")
            session.execute_request(request)
    cluster.stop_nodes(5, signal_number=signal.SIGTERM)
    cluster.start_nodes(5)
    cluster.require_health()
    for _ in range(5):
        cluster.run_command("shard", "compare")
        time.sleep(3)
    store_bytes = {node_id: cluster.count_store_bytes(node_id) for node_id in cluster.founder_ids}
    report_result(
        store_bytes[5] < store_bytes[2] + (20 << 20),
        f"store bytes without any record: {store_bytes}; is_healthy={cluster.is_healthy()}",
    )
