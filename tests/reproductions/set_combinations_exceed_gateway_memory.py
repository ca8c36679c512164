"""The gateway stays within --memory-bytes.

Steps: two sets have 100,000 members of 20 bytes. 200 connections of a gateway with 512 MiB and
--timeout-ms 20000 each send one SINTER of them.
Expected: a peak resident size below 512 MiB. Got: more than 1 GiB.

--control sends SMEMBERS of one set.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

LIMIT_MIB = 512
CONNECTION_COUNT = 200

with FaultCluster(node_count=1, shard_count=4, memory_bytes="2GiB") as cluster:
    cluster.start_cluster()
    gateway = start_gateway(cluster, "--memory-bytes", f"{LIMIT_MIB}MiB", "--timeout-ms", 20000)
    connections = [RespConnection(timeout_seconds=90) for _ in range(CONNECTION_COUNT)]
    for first in range(0, 100000, 1000):
        for key in ("online", "ranked"):
            members = [f"{key}:{index:013}" for index in range(first, first + 1000)]
            assert connections[0].run_command(["SADD", key, *members]) == 1000
    for connection in connections:
        connection.send_commands("SMEMBERS online" if IS_CONTROL else "SINTER online ranked")
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        headers = list(pool.map(lambda connection: connection.input.readline(), connections))
    assert any(header.startswith(b"*") for header in headers), headers[0]
    status = Path(f"/proc/{gateway.pid}/status").read_text()
    peak_mib = int(status.split("VmHWM:")[1].split()[0]) // 1024
    report_result(peak_mib <= LIMIT_MIB, f"the peak was {peak_mib} of {LIMIT_MIB} MiB")
