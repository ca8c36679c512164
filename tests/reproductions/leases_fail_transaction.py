"""Leases delay the writes of other clients, but do not make them fail.

Steps: on each of two gateways, two connections per record repeat a script that increments one of
8 records, 4 on each of two shards. For 15 s, a native client repeats a transaction that writes all
of them and a record of a third shard.
Expected: every transaction commits, as in release 0.3.0.
Got: transactions fail with ConflictError at their timeout, although no other transaction exists.
--control: plain INCR commands replace the scripts.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import GATEWAY_PORT, IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import (
    Client, FaultCluster, Request, count_outcomes, report_result, try_request
)
from review_support import find_key

SCRIPT = "return redis.call('SET', KEYS[1], (redis.call('GET', KEYS[1]) or 0) + 1)"
KEYS = [find_key(f"stock:{index}", index % 2, 3) for index in range(8)]
PORTS = [GATEWAY_PORT, GATEWAY_PORT + 1]


def repeat_increment(port, key):
    connection, counts = RespConnection(port), collections.Counter()
    while time.monotonic() < end_time:
        reply = connection.run_command(["INCR", key] if IS_CONTROL else ["EVAL", SCRIPT, 1, key])
        counts[reply.get_prefix() if isinstance(reply, ErrorReply) else "ok"] += 1
        if isinstance(reply, ErrorReply):
            connection = RespConnection(port)
    return counts


with FaultCluster(node_count=3, shard_count=3) as cluster, ThreadPoolExecutor(32) as pool:
    cluster.start_cluster()
    for gateway_port in PORTS:
        start_gateway(cluster, port=gateway_port)
    end_time = time.monotonic() + 15
    increments = [pool.submit(repeat_increment, port, key) for port in PORTS for key in 2 * KEYS]
    request = Request(timeout=2).set_field(find_key("player", 2, 3), "coins", 1)
    for stock_key in KEYS:
        request.set_field(stock_key, "", 0)
    outcomes = []
    with Client(cluster.config) as client:
        while time.monotonic() < end_time:
            outcomes.append(try_request(client, request))
    increment_counts = sum((future.result() for future in increments), collections.Counter())
    assert increment_counts["ok"] > 100, increment_counts
    outcome_counts = count_outcomes(outcomes)
    report_result(
        set(outcome_counts) == {"ok"},
        f"transactions: {outcome_counts}; increments: {dict(increment_counts)}",
    )
