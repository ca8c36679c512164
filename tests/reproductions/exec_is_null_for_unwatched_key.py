"""EXEC replies null only if a watched record was written, its shard has changed its leader, or more
than 7,168 other records were used.

Steps: for 15 s, 200 connections each watch their own player, which no other connection uses, and
send a block that increments the player's coins and a shared counter, which nobody watches.
Expected, as from Redis: every EXEC succeeds. Got: many reply null after --script-timeout-ms, and
the rate is a small part of that without WATCH.

--control gives each connection a counter of its own.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

CONNECTION_COUNT = 200


def repeat_purchase(index):
    connection, counts = RespConnection(), collections.Counter()
    counter = f"sales:{index}" if IS_CONTROL else "sales"
    while time.monotonic() < end_time:
        reply = connection.run_pipeline(
            f"WATCH player:{index}", "MULTI", f"HINCRBY player:{index} coins -1", f"INCR {counter}",
            "EXEC",
        )[-1]
        counts[reply.get_prefix() if isinstance(reply, ErrorReply) else reply and "ok"] += 1
    return counts


def get_leaders(cluster):
    return [shard["leader"] for shard in cluster.get_status()["shards"]]


with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    leaders = get_leaders(cluster)
    end_time = time.monotonic() + 15
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        counts = sum(pool.map(repeat_purchase, range(CONNECTION_COUNT)), collections.Counter())
    assert get_leaders(cluster) == leaders, "a leader has changed"
    report_result(counts[None] == 0, f"replies of EXEC: {dict(counts)}")
