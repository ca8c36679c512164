"""A deletion works at any size, and resident memory stays within memory_bytes at any data size.

`delete_record` and `count_prefix` need no value. But a load returns values, and a request with few
cells is never sliced, so it pins every value that it has passed.

Steps, with 1 node and memory_bytes=512MiB:
1. Store one record of 1,000 fields of 1 MiB, take a checkpoint, and restart the node.
2. Delete the record, with a timeout of 60 s.

Expected: the peak resident memory is at most 512 MiB. Got: about 1 GiB, the size of the record.
--control gives the record a time to live of 1 ms instead, which removes the same cells in steps.
"""

import os
import signal
import sys
import time
from pathlib import Path

from report_support import Client, Request, TandemKVError, report_result, try_request, wait_until
from storage_support import StorageCluster

with StorageCluster(1, 1) as cluster:
    cluster.start_cluster()
    client = Client(cluster.config, default_timeout=60)

    def is_applied(request):
        return not isinstance(try_request(client, request), TandemKVError)

    value = os.urandom(1 << 20)
    for index in range(1000):
        assert wait_until(lambda: is_applied(Request().set_field("replays", index, value)), 60)
    cluster.require_command("scan", "absent")  # Starts a checkpoint.
    time.sleep(2)
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    cluster.start_nodes(1)
    cluster.require_health()
    is_deleted = is_applied(
        Request().set_expiry("replays", 0.001)
        if "--control" in sys.argv
        else Request().delete_record("replays")
    )
    time.sleep(0.1)
    field_count = try_request(client, Request().count_prefix("replays", ""))
    status_lines = Path(f"/proc/{cluster.nodes[1].pid}/status").read_text().splitlines()
    peak_mebibytes = next(
        int(line.split()[1]) >> 10 for line in status_lines if line.startswith("VmHWM")
    )
    report_result(
        is_deleted and field_count == b"0" and peak_mebibytes <= 512,
        f"is_deleted={is_deleted}, field_count={field_count}, peak_mebibytes={peak_mebibytes}",
    )
