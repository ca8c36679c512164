"""The retries of writes with very large results take a new leader beyond memory_bytes.

Promise (docs/configuration.md, Memory): resident memory stays within memory_bytes at any load.

Steps: five nodes with memory_bytes = 512MiB. A leader is paused while 30 sessions each send it a
write that also reads 30 MiB. The next leader replays those, and the client then asks for their
outcomes. With --control, the writes read 1 MiB.

Expected: the peak resident memory (VmHWM) of each node is at most 512 MiB.
Got: up to 650 MiB on the new leader, whose eight load threads each read one stored result.
"""

import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from protocol_support import get_key_shard, get_leaders
from report_support import (
    Client, FaultCluster, Request, TandemKVError, report_result, try_request, wait_until,
)

SHARD_COUNT = 5
WRITE_COUNT = 30
VALUE_COUNT = 1 if "--control" in sys.argv else 30


def get_peak_mebibytes(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))


def run_until_success(request):
    assert wait_until(lambda: not isinstance(try_request(client, request), TandemKVError), 180)


def send_write(index):
    try_request(client, Request().increment_field(f"{{a}}{index}", "count", 1).get_record("{a}"))


with FaultCluster(shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=5) as client:
        value = os.urandom(2**20 - 100)
        for index in range(VALUE_COUNT):
            run_until_success(Request().set_field("{a}", index, value))
        for index in range(20):
            run_until_success(Request().set_field("{a}small", index, "1"))
        leader = get_leaders(cluster)[get_key_shard("a", SHARD_COUNT)]
        cluster.nodes[leader].send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor(WRITE_COUNT) as pool:
            list(pool.map(send_write, range(WRITE_COUNT)))
        for index in range(WRITE_COUNT):
            run_until_success(Request().get_field(f"{{a}}{index}", "count"))
        peaks = list(map(get_peak_mebibytes, cluster.nodes.values()))
report_result(max(peaks) <= 512, f"peak MiB per node {peaks}, limit 512")
