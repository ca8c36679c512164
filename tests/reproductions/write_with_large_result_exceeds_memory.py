"""Writes that return large results take a node beyond memory_bytes.

Promise (docs/configuration.md, Memory): resident memory stays within memory_bytes at any load, and
excess requests get `overloaded` before any effect.

Steps: five nodes with memory_bytes = 512MiB and 16 shards. 16 records hold 31 values of 1 MiB
each. For 30 s, 16 sessions each repeat one valid request: increment a
field and read the record's values. With --control, the increment and the read are two requests.

Expected: the peak resident memory (VmHWM) of each node is at most 512 MiB.
Got: up to a tenth more on some nodes.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from report_support import Client, FaultCluster, Request, count_outcomes, report_result, try_request

MEMORY_LIMIT_MIB = 512
RECORD_COUNT = 16
VALUE_COUNT = 31
IS_CONTROL = "--control" in sys.argv


def get_peak_memory_mib(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def sum_terms(cluster):
    return sum(shard["term"] for shard in cluster.get_status()["shards"])


def run_session(client, key, deadline):
    outcomes = []
    while time.monotonic() < deadline:
        request = Request().increment_field(key, "version", 1)
        if IS_CONTROL:
            outcomes.append(try_request(client, request))
            request = Request().get_field(key, "version")
        outcomes.append(try_request(client, request.get_prefix(key, "chunk:")))
    return outcomes


with FaultCluster(shard_count=16) as cluster:
    cluster.start_cluster()
    keys = [f"world:{index}" for index in range(RECORD_COUNT)]
    with Client(cluster.config, default_timeout=10) as client, ThreadPoolExecutor(
        RECORD_COUNT
    ) as pool:
        value = os.urandom(2**20 - 100)
        for key in keys:
            for index in range(VALUE_COUNT):
                client.open_session().execute_request(
                    Request().set_field(key, f"chunk:{index}", value)
                )
        initial_term_sum = sum_terms(cluster)
        deadline = time.monotonic() + 30
        outcomes = sum(pool.map(lambda key: run_session(client, key, deadline), keys), [])
    peaks = [get_peak_memory_mib(process) for process in cluster.nodes.values()]
    election_count = sum_terms(cluster) - initial_term_sum
report_result(
    max(peaks) <= MEMORY_LIMIT_MIB,
    (
        f"peak MiB per node {peaks}, limit {MEMORY_LIMIT_MIB}; {election_count} elections;"
        f" {count_outcomes(outcomes)}"
    ),
)
