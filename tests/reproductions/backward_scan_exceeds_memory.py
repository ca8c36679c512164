"""A scan from the back of a record keeps all that it has passed, beyond memory_bytes.

Promise (docs/configuration.md, Memory): resident memory stays within memory_bytes.

Steps, with 1 node and memory_bytes = 512MiB: store a list of 700 elements of 1 MiB, and restart.
Remove one absent element, searching from the back (max_count = -1, as LREM with a negative count).
With --fields the record has 700 fields instead, and a descending read of 2 skips 690 of them.

Expected: the peak resident memory is at most 512 MiB. Got: about 750 MiB, the size of the record.
--control searches from the front, which needs under 100 MiB.
"""

import os
import sys
import time
from pathlib import Path

from membership_support import IS_CONTROL, MembershipCluster
from report_support import Client, Request, TandemKVError, report_result, try_request, wait_until
from tandemkv import Range

USES_FIELDS = "--fields" in sys.argv

with MembershipCluster(1, shard_count=1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=60) as client:

        def is_applied(request):
            return not isinstance(try_request(client, request), TandemKVError)

        value = os.urandom(2**20 - 100)
        for index in range(700):
            write = (
                Request().set_field("replays", index, value)
                if USES_FIELDS
                else Request().push_back("replays", "list", value)
            )
            assert wait_until(lambda: is_applied(write), 60)
        cluster.require_command("scan", "absent")  # Starts a checkpoint.
        time.sleep(2)
        cluster.terminate_nodes(1)
        cluster.start_nodes(1)
        cluster.require_health()
        selection = Range("name", is_descending=not IS_CONTROL, offset=690, limit=2)
        assert is_applied(
            Request().get_field_range("replays", "", selection)
            if USES_FIELDS
            else Request().remove_elements("replays", "list", "absent", 1 if IS_CONTROL else -1)
        )
    status_lines = Path(f"/proc/{cluster.nodes[1].pid}/status").read_text().splitlines()
    peak_mebibytes = next(
        int(line.split()[1]) >> 10 for line in status_lines if line.startswith("VmHWM")
    )
report_result(peak_mebibytes <= 512, f"peak_mebibytes={peak_mebibytes}")
