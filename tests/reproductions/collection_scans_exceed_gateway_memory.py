"""The gateway stays within --memory-bytes.

Steps: a hash has 2,000 values of 4,000 bytes. 300 connections of a gateway with 512 MiB and
--timeout-ms 20000 each send one HSCAN with COUNT 1000, and read the reply.
Expected: a peak resident size below 512 MiB. Got: more than 700 MiB.

--control sends HMGET of 1,000 fields.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

LIMIT_MIB = 512
CONNECTION_COUNT = 300
FIELDS = [f"save:{index}" for index in range(2000)]
COMMAND = ["HMGET", "saves", *FIELDS[:1000]] if IS_CONTROL else "HSCAN saves 0 COUNT 1000"

with FaultCluster(node_count=1, shard_count=4, memory_bytes="2GiB") as cluster:
    cluster.start_cluster()
    gateway = start_gateway(cluster, "--memory-bytes", f"{LIMIT_MIB}MiB", "--timeout-ms", 20000)
    connections = [RespConnection(timeout_seconds=90) for _ in range(CONNECTION_COUNT)]
    for field in FIELDS:
        assert connections[0].run_command(["HSET", "saves", field, b"x" * 4000]) == 1
    for connection in connections:
        connection.send_commands(COMMAND)
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        successes = list(pool.map(
            lambda connection: isinstance(connection.read_reply(), list), connections))
    assert any(successes), "every command failed"
    status = Path(f"/proc/{gateway.pid}/status").read_text()
    peak_mib = int(status.split("VmHWM:")[1].split()[0]) // 1024
    report_result(peak_mib <= LIMIT_MIB,
                  f"the peak was {peak_mib} of {LIMIT_MIB} MiB; {sum(successes)} succeeded")
