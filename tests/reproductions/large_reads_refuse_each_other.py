"""Concurrent large reads of several shards refuse each other in every attempt.

Promise (docs/flow-control.md): `overloaded` is transient, and a refused request can be repeated.

Steps: three nodes with memory_bytes = 512MiB and 8 shards, and 20 values of 1 MiB in each shard.
Four sessions each read all values in one request, and repeat it at once, until four reads have
succeeded. That runs with each consistency. With --control there is one session.

Expected: four reads succeed within 90 s, and the peak resident memory is at most 512 MiB.
Got: `overloaded`, since the parts of each read fill the memory for the replies of the others.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from protocol_support import find_key
from report_support import Client, FaultCluster, Request, count_outcomes, report_result, try_request

SHARD_COUNT = 8
VALUE_COUNT = 20
SUCCESS_COUNT = 4
SESSION_COUNT = 1 if "--control" in sys.argv else 4


def get_peak_mebibytes(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))


def run_sessions(client, keys, consistency):
    outcomes = []
    start_time = time.monotonic()

    def repeat_read(_):
        while (count_outcomes(outcomes).get("ok", 0) < SUCCESS_COUNT
               and time.monotonic() < start_time + 90):
            request = Request(consistency)
            for key in keys:
                request.get_record(key)
            outcomes.append(try_request(client, request))

    with ThreadPoolExecutor(SESSION_COUNT) as pool:
        list(pool.map(repeat_read, range(SESSION_COUNT)))
    return {"ok": 0, **count_outcomes(outcomes), "seconds": round(time.monotonic() - start_time)}


with FaultCluster(node_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=30) as client:
        keys = [find_key("world", shard, SHARD_COUNT) for shard in range(SHARD_COUNT)]
        value = os.urandom(2**20)
        for key in keys:
            for index in range(VALUE_COUNT):
                client.open_session().execute_request(Request().set_field(key, str(index), value))
        counts = {name: run_sessions(client, keys, name) for name in ("causal", "strong")}
    peak_mebibytes = max(map(get_peak_mebibytes, cluster.nodes.values()))
report_result(
    all(count["ok"] >= SUCCESS_COUNT for count in counts.values()) and peak_mebibytes <= 512,
    f"{counts}, peak_mebibytes={peak_mebibytes}",
)
