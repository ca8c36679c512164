"""A node stays within memory_bytes.

Steps: on three nodes with 512 MiB each, a sorted set has 60,000 members of 4,000 bytes. One
ZREMRANGEBYSCORE removes them, which is within the limit of 65,536 items per request.
Expected: no node's peak resident size exceeds 512 MiB, whether the command succeeds or is refused.
Got: it succeeds, and the nodes take more than 1 GiB.

--control removes 500 members per command.
"""

from pathlib import Path

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

LIMIT_MIB = 512
MEMBER_COUNT = 60000
REMOVAL_SIZE = 500 if IS_CONTROL else MEMBER_COUNT


def read_peak_mib(cluster):
    texts = [Path(f"/proc/{node.pid}/status").read_text() for node in cluster.nodes.values()]
    return max(int(text.split("VmHWM:")[1].split()[0]) for text in texts) // 1024


with FaultCluster(
    node_count=3, shard_count=3, memory_bytes=f"{LIMIT_MIB}MiB", history_bytes=0
) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--timeout-ms", 20000)
    connection = RespConnection()
    for first in range(0, MEMBER_COUNT, 200):
        words = [word for index in range(first, first + 200) for word in (index, f"{index:04000}")]
        assert connection.run_command(["ZADD", "events", *words]) == 200
    assert read_peak_mib(cluster) < LIMIT_MIB
    for end in range(REMOVAL_SIZE, MEMBER_COUNT + 1, REMOVAL_SIZE):
        reply = connection.run_command(f"ZREMRANGEBYSCORE events -inf ({end}")
    cluster.require_health()
    peak_mib = read_peak_mib(cluster)
    report_result(peak_mib <= LIMIT_MIB, f"reply {reply!r}; a peak of {peak_mib} MiB")
