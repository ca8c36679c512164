"""After a small write to a large record, reads keep all of its values in memory.

Promise (docs/configuration.md, Memory): resident memory stays within memory_bytes.

Steps, with 1 node and memory_bytes = 512MiB: store one record of 700 fields of 1 MiB, let a
checkpoint complete, and restart with the default checkpoint_interval. One session increments a
counter of the record, and then reads each field once, with one `get_field` per request.

Expected: the peak resident memory is at most 512 MiB. Got: about 760 MiB, the size of the record.
--control leaves the increment out.
"""

import os
import time
from pathlib import Path

from membership_support import IS_CONTROL, MembershipCluster
from report_support import (
    Client,
    Request,
    TandemKVError,
    fetch_metric,
    report_result,
    try_request,
    wait_until,
)

FIELD_COUNT = 700


def execute_request(request):
    assert wait_until(lambda: not isinstance(try_request(client, request), TandemKVError), 60)


with MembershipCluster(1, shard_count=1, checkpoint_interval="1s") as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=60) as client:
        value = os.urandom(2**20 - 100)
        for index in range(FIELD_COUNT):
            execute_request(Request().set_field("replays", index, value))
        assert wait_until(lambda: fetch_metric(1, "cache_dirty_bytes") == 0, 30)
        time.sleep(3)
        cluster.terminate_nodes(1)
        del cluster.settings["checkpoint_interval"]
        cluster.write_config()
        cluster.start_nodes(1)
        cluster.require_health()
        if not IS_CONTROL:
            execute_request(Request().increment_field("replays", "view_count", 1))
        for index in range(FIELD_COUNT):
            execute_request(Request().get_field("replays", index))
    status_lines = Path(f"/proc/{cluster.nodes[1].pid}/status").read_text().splitlines()
    peak_mebibytes = next(
        int(line.split()[1]) >> 10 for line in status_lines if line.startswith("VmHWM")
    )
    cache_mebibytes = int(fetch_metric(1, "cache_bytes")) >> 20
report_result(
    peak_mebibytes <= 512, f"peak_mebibytes={peak_mebibytes}, cache_mebibytes={cache_mebibytes}"
)
