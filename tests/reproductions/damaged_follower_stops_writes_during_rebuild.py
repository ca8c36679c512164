"""A replica with a corrupt block is rebuilt while service goes on, and a minority of dead nodes
fails no request. docs/rules: the log does not depend on the cells, "so every condition counts
in quorums".

The leader sends a damaged follower a snapshot instead of entries, also when no majority exists
without that follower.

Steps, with 5 nodes and 1 shard. snapshot_bytes_per_second=1MiB makes 20 MB take as long as 1.5 GB
do at 75 MB/s.
1. Store 20 MB, and kill nodes 4 and 5. Strong writes succeed.
2. Invert one byte in a value file of follower 3, and let `shard compare` (or a scrub) find it.
3. Send strong writes for 15 s, with a timeout of 2 s.

Expected: all succeed. Got: none does until the whole shard has been copied. --control leaves out
the damage.
"""

import sys
import time

from report_support import Client, Request, count_outcomes, report_result, try_request, wait_until
from storage_support import StorageCluster, invert_bytes

with StorageCluster(5, 1, snapshot_bytes_per_second="1MiB") as cluster:
    cluster.start_cluster()
    cluster.require_command("shard", "transfer", 0, 1)
    assert wait_until(lambda: cluster.get_leader_count(1) == 1, 20)
    cluster.write_accounts(700)
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    cluster.stop_nodes(4, 5)
    client = Client(cluster.config)

    def write_coins():
        return try_request(client, Request(timeout=2).increment_field("other", "coins", 1))

    assert wait_until(lambda: isinstance(write_coins(), bytes), 10)
    if "--control" not in sys.argv:
        for table in cluster.list_store_files(3, "*.table"):
            invert_bytes(table, table.stat().st_size // 4)
    cluster.run_command("shard", "compare")
    assert "--control" in sys.argv or "is damaged" in cluster.read_log(3), "no read met the damage"
    time.sleep(1)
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
