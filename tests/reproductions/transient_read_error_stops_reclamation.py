"""Store files take at most about 1.43 times the live data, and deletions free space.

One failed read in a merge excludes the partition's tables from all later merges of the process. The
scrub then reads the replica without an error and marks it intact, but the exclusion stays.

Steps, with 1 node, 1 shard and checkpoint_interval=2s:
1. Store 12 MB in small values. Let reads of table files fail with EIO until one merge has failed.
2. End the fault, and wait until `status --check` passes again.
3. Delete all records, and take checkpoints for 20 s.

Expected: the store shrinks. Got: it keeps all of its bytes, and `status` is healthy and names no
problem.
--control leaves out the read errors.
"""

import sys
import time

from report_support import Client, Request, report_result, wait_until
from storage_support import StorageCluster

is_control = "--control" in sys.argv
ACCOUNT_COUNT = 6000

with StorageCluster(1, 1, checkpoint_interval="2s") as cluster:
    cluster.start_cluster()
    cluster.write_accounts(ACCOUNT_COUNT, value_bytes=2000)
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    cluster.set_storage_faults(1, read_error_rate=0 if is_control else 1, path_filter=".table")
    cluster.write_accounts(
        ACCOUNT_COUNT, value_bytes=2000
    )  # The records are cached, so only a merge reads.
    wait_until(lambda: "is damaged" in cluster.read_log(1), 10)
    cluster.set_storage_faults(1)
    assert is_control or "is damaged" in cluster.read_log(1), "no read has failed"
    assert wait_until(cluster.is_healthy, 60), cluster.run_command("status").stdout
    old_bytes = cluster.count_store_bytes(1)
    with Client(cluster.config) as client:
        session = client.open_session()
        for index in range(ACCOUNT_COUNT):
            session.execute_request(Request().delete_record(f"player:{index}"))
    for _ in range(10):
        assert cluster.require_command("scan") == ""
        time.sleep(2)
    new_bytes = cluster.count_store_bytes(1)
    report_result(
        new_bytes < old_bytes / 2,
        (
            f"the store had {old_bytes} bytes, and has {new_bytes} without any record; "
            f"is_healthy={cluster.is_healthy()}"
        ),
    )
