"""An idle node refuses a valid read of several shards in every attempt.

Promise (docs/flow-control.md): `overloaded` is transient, and a refused request can be repeated.

Steps: one node with memory_bytes = 512MiB and 4 shards, and 20 values of 1 MiB in each shard. One
session reads all values in one request, five times with each consistency. With --control it reads
one shard per request.

Expected: every request succeeds, and the peak resident memory is at most 512 MiB.
Got: `overloaded`, since the results of the first parts fill the memory for replies.
"""

import os
import sys
from pathlib import Path

from protocol_support import find_key
from report_support import Client, FaultCluster, Request, count_outcomes, report_result, try_request

SHARD_COUNT = 4
VALUE_COUNT = 20

with FaultCluster(node_count=1, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=30) as client:
        keys = [find_key("world", shard, SHARD_COUNT) for shard in range(SHARD_COUNT)]
        value = os.urandom(2**20)
        for key in keys:
            for index in range(VALUE_COUNT):
                client.open_session().execute_request(Request().set_field(key, str(index), value))
        outcomes = {"causal": [], "strong": []}
        for consistency in list(outcomes) * 5:
            for request_keys in [[key] for key in keys] if "--control" in sys.argv else [keys]:
                request = Request(consistency)
                for key in request_keys:
                    request.get_record(key)
                outcomes[consistency].append(try_request(client, request))
    status_lines = Path(f"/proc/{cluster.nodes[1].pid}/status").read_text().splitlines()
    peak_mebibytes = next(
        int(line.split()[1]) >> 10 for line in status_lines if line.startswith("VmHWM")
    )
counts = {consistency: count_outcomes(items) for consistency, items in outcomes.items()}
report_result(
    all(list(count) == ["ok"] for count in counts.values()) and peak_mebibytes <= 512,
    f"{counts}, peak_mebibytes={peak_mebibytes}",
)
