"""A node exits if the removal of a WAL segment finds the disk full.

Promise (docs/disk-format.md, Errors): on a full disk, writes use the reserve file and then wait. A
copy-on-write file system can fail unlink and ftruncate with ENOSPC, since they write metadata.

Steps, with 1 node that keeps no history:
1. Let the next unlink of a segment fail with ENOSPC.
2. Write large values, so that the WAL has segments to remove after the next checkpoints.

Expected: the node keeps running, and removes the segment later.
Got: it exits with status 1.
--control lets the unlink of a table of the record store fail instead.
"""

import errno
import os

from power_support import IS_CONTROL, PowerCluster
from report_support import Client, Request, report_result, try_request, wait_until

with PowerCluster(1, 1, checkpoint_interval="1s", wal_segment_bytes="1MiB",
                  history_bytes=0) as cluster:
    cluster.start_cluster()
    cluster.set_rule(errno.ENOSPC, "unlink", ".table" if IS_CONTROL else ".wal")
    with Client(cluster.config, default_timeout=1) as client:

        def write_until_fault():
            try_request(client, Request().set_field("player", "save", os.urandom(1_000_000)))
            return cluster.get_remaining_fault_count() == 0

        is_injected = wait_until(write_until_fault, 10 if IS_CONTROL else 120)
    assert is_injected or wait_until(lambda: cluster.get_remaining_fault_count() == 0, 40)
    has_exited = wait_until(lambda: cluster.nodes[1].poll() is not None, 3)
    report_result(not has_exited, cluster.read_last_log_line(1))
