"""Sorted sets and scans are the same as in Redis, where a full ZSCAN returns every member that is
present from its start to its end.

Steps: a sorted set has 1,000 members. After the first page of a ZSCAN, another connection lowers
the scores of the last 100. No member is added or removed. Redis runs the same commands.
Expected: 1,000 distinct members from both. Got: 900 from the gateway.

--control changes no score.
"""

from gateway_support import (
    GATEWAY_PORT, IS_CONTROL, REDIS_PORT, RespConnection, start_gateway, start_redis,
)
from report_support import FaultCluster, report_result

MEMBER_COUNT = 1000


def count_scanned_members(port):
    reader, writer = RespConnection(port), RespConnection(port)
    words = [word for index in range(MEMBER_COUNT) for word in (index, f"player:{index}")]
    assert writer.run_command(["ZADD", "board", *words]) == MEMBER_COUNT
    cursor, items = reader.run_command("ZSCAN board 0")
    members = set(items[::2])
    for index in () if IS_CONTROL else range(MEMBER_COUNT - 100, MEMBER_COUNT):
        writer.run_command(f"ZINCRBY board -1000 player:{index}")
    while cursor != b"0":
        cursor, items = reader.run_command(["ZSCAN", "board", cursor])
        members.update(items[::2])
    assert writer.run_command("ZCARD board") == MEMBER_COUNT
    return len(members)


with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_redis(cluster)
    assert count_scanned_members(REDIS_PORT) == MEMBER_COUNT
    count = count_scanned_members(GATEWAY_PORT)
    report_result(count == MEMBER_COUNT, f"ZSCAN returned {count} of {MEMBER_COUNT} members")
