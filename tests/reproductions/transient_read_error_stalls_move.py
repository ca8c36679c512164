"""A transient read error during the move of a sole replica stalls it until the periodic scrub.

Promise (docs/rules, D3): an unreadable replica that can read all of its cells recovers.
Without a move, a scrub establishes that within seconds.

Steps, with 2 nodes, 1 shard on node 1, and replica_count = 1:
1. Store 300 records. Fail the reads of node 1 with EIO, only until it has logged the first error.
2. Drain node 1. The error hits the snapshot.

Expected: the move completes, since no byte is damaged.
Got: `status` keeps showing `damaged data`. The scrub waits for the target, which waits for a
snapshot, which waits for the scrub. The next periodic one can be a day away.
--control lets the error hit `shard compare` before the drain.
"""

import sys
import time

from report_support import report_result, wait_until
from storage_support import StorageCluster

is_control = "--control" in sys.argv
with StorageCluster(2, 1, 1) as cluster:
    cluster.start_cluster()
    assert cluster.get_status()["shards"][0]["voters"] == [1]
    cluster.write_accounts(300)
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    cluster.set_storage_faults(1, read_error_rate=1, path_filter=".table")
    command = ("shard", "compare") if is_control else ("node", "drain", 1, "--no-wait")
    cluster.run_command(*command)
    assert wait_until(lambda: "is damaged" in cluster.read_log(1), 20)
    cluster.set_storage_faults(1)
    if is_control:
        time.sleep(10)
        cluster.require_command("node", "drain", 1, "--no-wait")
    is_moved = wait_until(lambda: cluster.get_status()["shards"][0]["voters"] == [2], 45)
    print(cluster.run_command("status").stdout)
    report_result(is_moved, f"is_moved={is_moved}")
