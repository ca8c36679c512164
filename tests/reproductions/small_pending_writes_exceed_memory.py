"""Pending causal writes of many small records take a leader beyond memory_bytes.

Promise (docs/configuration.md, Memory): resident memory stays within memory_bytes at any load, and
excess requests get `overloaded` before any effect. That includes a replication lag.

Steps: three nodes with memory_bytes = 512MiB and one shard. `shard throttle` slows the replication
for 40 s. Meanwhile 16 sessions import up to 3 million records, each with one field of one byte, in
causal requests of 500 operations. With --control the replication is not throttled.

Expected: the peak resident memory (VmHWM) of each node is at most 512 MiB.
Got: about 800 MiB on the leader.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from report_support import Client, FaultCluster, Request, count_outcomes, report_result, try_request

MEMORY_LIMIT_MIB = 512
SESSION_COUNT = 16
BATCH_SIZE = 500
RECORD_COUNT = 3_000_000
DURATION_SECONDS = 40


def get_peak_memory_mib(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def import_records(client, session_index, deadline):
    outcomes = []
    for first_index in range(session_index * BATCH_SIZE, RECORD_COUNT, SESSION_COUNT * BATCH_SIZE):
        if time.monotonic() > deadline:
            break
        request = Request("causal")
        for index in range(first_index, first_index + BATCH_SIZE):
            request.set_field(b"%d" % index, b"x", b"1")
        outcomes.append(try_request(client, request))
    return outcomes


with FaultCluster(node_count=3, shard_count=1) as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    if "--control" not in sys.argv:
        cluster.require_command("shard", "throttle", 0, 1, "--duration", DURATION_SECONDS)
    with Client(cluster.config) as client, ThreadPoolExecutor(SESSION_COUNT) as pool:
        deadline = time.monotonic() + DURATION_SECONDS
        outcomes = sum(
            pool.map(lambda index: import_records(client, index, deadline), range(SESSION_COUNT)),
            [],
        )
        time.sleep(8)
    peaks = [get_peak_memory_mib(process) for process in cluster.nodes.values()]
report_result(
    max(peaks) <= MEMORY_LIMIT_MIB,
    f"peak MiB per node {peaks}, limit {MEMORY_LIMIT_MIB}; {count_outcomes(outcomes)}",
)
