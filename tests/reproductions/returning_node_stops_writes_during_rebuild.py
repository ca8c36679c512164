"""A node that returns during the rebuild of a damaged follower stops the shard's writes.

Promise (docs/rules): a shard keeps committing during the rebuild of a damaged follower that its
quorum needs. docs/rules, D2: its entries then pause only for the last checkpoint.

Steps, with 3 nodes and 1 shard. snapshot_bytes_per_second=1MiB makes 20 MB take as long as 4 GB do
at the default rate.
1. Kill node 3, and store 30 MB.
2. Invert one byte in the tables of follower 2, and let `shard compare` find it. Strong writes
   succeed during its rebuild.
3. Start node 3, which catches up from the leader's WAL. Send strong writes for 15 s, with a timeout
   of 2 s.

Expected: all succeed. Got: none does until node 3 has caught up or the rebuild has ended.
--control leaves node 3 down. --intact leaves out the damage.
"""

import sys
import time

from report_support import Client, Request, count_outcomes, report_result, try_request, wait_until
from storage_support import StorageCluster, invert_bytes

with StorageCluster(3, 1, snapshot_bytes_per_second="1MiB", retained_log_bytes="8MiB") as cluster:
    cluster.start_cluster()
    cluster.require_command("shard", "transfer", 0, 1)
    assert wait_until(lambda: cluster.get_leader_count(1) == 1, 20)
    cluster.stop_nodes(3)
    cluster.write_accounts(1000)
    cluster.run_command("shard", "compare")  # Starts a checkpoint.
    client = Client(cluster.config)

    def write_coins():
        return try_request(client, Request(timeout=2).increment_field("other", "coins", 1))

    def count_writes(duration_seconds):
        outcomes = []
        end_time = time.monotonic() + duration_seconds
        while time.monotonic() < end_time:
            outcomes.append(write_coins())
            time.sleep(0.1)
        return count_outcomes(outcomes)

    if "--intact" not in sys.argv:
        for table in cluster.list_store_files(2, "*.table"):
            invert_bytes(table, table.stat().st_size // 4)
        cluster.run_command("shard", "compare")
        assert wait_until(lambda: "sends a snapshot of shard 0 to node 2" in cluster.read_log(1),
                          20), "no read met the damage"
    assert list(earlier_counts := count_writes(2)) == ["ok"], earlier_counts
    if "--control" not in sys.argv:
        cluster.start_nodes(3)
    start_time = time.monotonic()
    counts = count_writes(15)
    print(cluster.run_command("status").stdout)
    is_resumed = wait_until(lambda: isinstance(write_coins(), bytes), 60)
    report_result(
        list(counts) == ["ok"],
        (
            f"strong writes: {counts}; is_resumed={is_resumed} after "
            f"{time.monotonic() - start_time:.0f} s"
        ),
    )
