#!/usr/bin/env python3
"""One valid removal from a set takes a node far beyond memory_bytes.

Promise (docs/configuration.md): memory_bytes limits the resident memory of a node. A request may
remove 65,536 members of up to 4,096 bytes (docs/collections.md).
Steps: no fault, memory_bytes = 512 MiB. Add 65,000 members of 2,000 bytes to a set. Then delete the
field in one request.
Expected: it succeeds or is refused, and every node stays within memory_bytes.
Got: its log entry has 130 MB, and nodes exceed the limit. On a busy machine, leaders are deposed.
--control: removes the same members in requests of 1,000.
"""

import re
import sys
import time
from pathlib import Path

from report_support import Client, FaultCluster, Request, report_result, try_request
from tandemkv import Range

MEMBER_COUNT = 65000
MEMORY_LIMIT_MIB = 512


def get_peak_memory_mib(cluster):
    return max(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1])
               for node in cluster.nodes.values()) // 1024


with FaultCluster(node_count=3, shard_count=3, memory_bytes=f"{MEMORY_LIMIT_MIB}MiB") as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=60) as client:
        session = client.open_session()
        for first_index in range(0, MEMBER_COUNT, 250):
            request = Request()
            for index in range(first_index, first_index + 250):
                request.add_member("guild:1", "posts", (b"%08d" % index).ljust(2000, b"x"))
            session.execute_request(request)
        initial_mib = get_peak_memory_mib(cluster)
        assert initial_mib <= MEMORY_LIMIT_MIB, f"the load alone took {initial_mib} MiB"
        if "--control" in sys.argv:
            for _ in range(MEMBER_COUNT // 1000):
                session.execute_request(
                    Request().remove_range("guild:1", "posts", Range(limit=1000)))
        outcome = try_request(client, Request().delete_field("guild:1", "posts"))
        time.sleep(2)
        peak_mib = get_peak_memory_mib(cluster)
        report_result(peak_mib <= MEMORY_LIMIT_MIB,
                      f"the peak memory rose from {initial_mib} to {peak_mib} MiB, with a limit of "
                      f"{MEMORY_LIMIT_MIB}; the error of the deletion is {outcome!r}")
