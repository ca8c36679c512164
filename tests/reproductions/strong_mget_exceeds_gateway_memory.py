"""The gateway stays within --memory-bytes. Large partial results of reads of several shards get
TRYAGAIN.

Steps: store 220 saves of 1 MiB on 32 shards. Send one MGET of all of them to a gateway with
--memory-bytes 512MiB, and repeat it after an error.
Expected: the values or an error, with a peak resident size of at most 512 MiB.
Got: a peak far above it, which a cgroup with that limit answers by killing the gateway and all its
connections.
--control: CAUSAL MGET, whose partial results are counted.
"""

import os
from pathlib import Path

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

KEYS = [f"save:{index}" for index in range(220)]


def read_peak_mebibytes(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))


with FaultCluster(node_count=5, shard_count=32, memory_bytes=None) as cluster:
    cluster.start_cluster()
    gateway = start_gateway(cluster, "--memory-bytes", "512MiB", "--timeout-ms", 10000)
    connection = RespConnection()
    assert all(connection.run_command(["SET", key, os.urandom(1 << 20)]) == "OK" for key in KEYS)
    for _ in range(8):
        reply = connection.run_command([*(["CAUSAL"] if IS_CONTROL else []), "MGET", *KEYS])
        if not isinstance(reply, ErrorReply):
            break
    peak_mebibytes = read_peak_mebibytes(gateway)
    report_result(
        peak_mebibytes <= 512,
        (
            f"peak resident size {peak_mebibytes} MiB; reply: "
            f"{reply if isinstance(reply, ErrorReply) else f'{len(reply)} values'}"
        ),
    )
