"""A node that fails during the rebuild of a damaged follower stops the shard's writes.

Promise (docs/rules): a shard keeps committing during the rebuild of a damaged follower that its
quorum needs. docs/rules, D2: its entries then pause only for the last checkpoint.

Steps, with 3 nodes and 1 shard. snapshot_bytes_per_second=1MiB makes 20 MB take as long as 4 GB do
at the default rate.
1. Store 30 MB. Invert one byte in the tables of follower 2, and let `shard compare` find it.
2. During its rebuild, write more than retained_log_bytes to one record.
3. Kill node 3. Send strong writes for 15 s, with a timeout of 2 s.

Expected: all succeed. Got: none does until the rebuild has ended.
--control leaves out step 2.
"""

import os
import sys
import time

from report_support import Client, Request, count_outcomes, report_result, try_request, wait_until
from storage_support import StorageCluster, invert_bytes

with StorageCluster(3, 1, snapshot_bytes_per_second="1MiB", retained_log_bytes="8MiB") as cluster:
    cluster.start_cluster()
    cluster.require_command("shard", "transfer", 0, 1)
    assert wait_until(lambda: cluster.get_leader_count(1) == 1, 20)
    cluster.write_accounts(1000)
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    client = Client(cluster.config)

    def write_coins():
        return try_request(client, Request(timeout=2).increment_field("other", "coins", 1))

    for table in cluster.list_store_files(2, "*.table"):
        invert_bytes(table, table.stat().st_size // 4)
    cluster.run_command("shard", "compare")
    assert wait_until(lambda: "sends a snapshot of shard 0 to node 2" in cluster.read_log(1),
                      20), "no read met the damage"
    for _ in range(0 if "--control" in sys.argv else 400):
        client.open_session().execute_request(Request().set_field("a", "save", os.urandom(30000)))
    cluster.stop_nodes(3)
    time.sleep(2)
    outcomes = []
    start_time = time.monotonic()
    while time.monotonic() < start_time + 15:
        outcomes.append(write_coins())
        time.sleep(0.1)
    print(cluster.run_command("status").stdout)
    is_resumed = wait_until(lambda: isinstance(write_coins(), bytes), 60)
    counts = count_outcomes(outcomes)
    report_result(
        list(counts) == ["ok"],
        (
            f"strong writes: {counts}; is_resumed={is_resumed} after "
            f"{time.monotonic() - start_time:.0f} s"
        ),
    )
