"""The gateway stays within --memory-bytes (docs/gateway.md), also while it receives replies.

Steps: each of 24 nodes has a hash of 28 MiB. A gateway with 512 MiB gets one HGETALL for each,
from clients that read their replies. The nodes are paused until all requests have been sent.
Expected: the gateway's peak memory is below 512 MiB.
Got: more, since it receives all 24 replies at once, and reserves no memory for them.
--control sends one command at a time.
"""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from membership_support import MembershipCluster
from report_support import report_result
from review_support import find_key

NODE_COUNT = 24
MEBIBYTE = 2**20


def count_fields(key):
    reply = RespConnection().run_command(["HGETALL", key])
    assert isinstance(reply, list), reply
    return len(reply) // 2


with MembershipCluster(NODE_COUNT, 1, shard_count=NODE_COUNT, memory_bytes="2GiB") as cluster:
    cluster.start_cluster()
    gateway = start_gateway(cluster, "--memory-bytes", "512MiB", "--timeout-ms", "60000")
    keys = [find_key("save", shard, NODE_COUNT) for shard in range(NODE_COUNT)]
    connection = RespConnection()
    for key in keys:
        for field in range(4):
            assert connection.run_command(["HSET", key, field, b"x" * 7 * MEBIBYTE]) == 1
    with ThreadPoolExecutor(1 if IS_CONTROL else NODE_COUNT) as pool:
        for node in cluster.nodes.values():
            node.send_signal(signal.SIGSTOP)
        counts = pool.map(count_fields, keys)
        time.sleep(0.3)
        for node in cluster.nodes.values():
            node.send_signal(signal.SIGCONT)
        assert set(counts) == {4}
    status = Path(f"/proc/{gateway.pid}/status").read_text()
    peak_bytes = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024
    report_result(peak_bytes <= 512 * MEBIBYTE, f"the peak is {peak_bytes // MEBIBYTE} MiB of 512")
