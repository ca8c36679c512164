"""A sole replica that is stopped while a WAL write waits for space refuses its next start.

Promise (docs/disk-format.md, Errors and End record; docs/operations.md, Disk space): on a full disk
writes wait, and resume once there is space. DATA/wal-end notes only batches that are durable.

Steps, with 1 node:
1. Write a record. Let writes to wal/ fail with ENOSPC, as on a full copy-on-write volume.
2. Send another write, which times out. Stop the node with SIGTERM.
3. End the fault, and start the node.

Expected: the node serves the first record.
Got: it exits, calls its WAL corrupt and advises to restore a backup.
--control stops the node with SIGKILL.
"""

import errno
import signal
import sys

from report_support import Client, Request, report_result, try_request, wait_until
from storage_support import StorageCluster

with StorageCluster(1, 1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=2) as client:
        client.open_session().execute_request(Request(timeout=30).set_field("player", "coins", 5))
        cluster.set_storage_faults(1, write_errno=errno.ENOSPC, write_error_rate=1,
                                   path_filter="/wal/")
        print(repr(try_request(client, Request().set_field("other", "coins", 7))))
    assert cluster.nodes[1].poll() is None
    cluster.stop_nodes(
        1, signal_number=signal.SIGKILL if "--control" in sys.argv else signal.SIGTERM)
    cluster.set_storage_faults(1)
    cluster.start_nodes(1)
    wait_until(lambda: cluster.nodes[1].poll() is not None or cluster.is_healthy(), 20)
    with Client(cluster.config) as client:
        value = try_request(client, Request(timeout=30).get_field("player", "coins"))
    print(*cluster.read_log(1).splitlines()[-5:], sep="\n")
    report_result(value == b"5", f"exit status {cluster.nodes[1].poll()}, and the read {value!r}")
