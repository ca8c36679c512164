"""Reads do not starve a writing transaction: its conflicts are retried, and do not deadlock.

Steps: for each of 6 pairs of records on two shards, one native client repeats a transaction that
writes the pair, and one gateway connection repeats an MGET of it. There are 4 rounds of 7 s, each
with new records.
Expected: every transaction commits within its timeout of 2 s.
Got: for some pairs, the writer completes a few transactions per second beside hundreds of reads,
and some fail with ConflictError.
--control: the reader uses CAUSAL MGET, which takes no locks.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import (
    Client, FaultCluster, Request, count_outcomes, report_result, try_request
)
from review_support import find_key


def repeat_write(keys, end_time):
    request, outcomes = Request(timeout=2), []
    for key in keys:
        request.set_field(key, "", 1)
    with Client(cluster.config) as client:
        while time.monotonic() < end_time:
            outcomes.append(try_request(client, request))
    return count_outcomes(outcomes)


def repeat_read(keys, end_time):
    connection, read_count = RespConnection(), 0
    command = ["CAUSAL", "MGET", *keys] if IS_CONTROL else ["MGET", *keys]
    while time.monotonic() < end_time:
        read_count += isinstance(connection.run_command(command), list)
    return read_count


def run_round(number):
    """Returns the outcomes of the writes and the count of the reads for each pair."""
    end_time, futures = time.monotonic() + 7, []
    for index in range(6):
        keys = [find_key(f"player:{number}:{index}", shard, 6) for shard in (index, 5 - index)]
        futures.append([pool.submit(task, keys, end_time) for task in (repeat_write, repeat_read)])
    return [(writes.result(), reads.result()) for writes, reads in futures]


with FaultCluster(node_count=3, shard_count=6) as cluster, ThreadPoolExecutor(12) as pool:
    cluster.start_cluster()
    start_gateway(cluster)
    results = [result for number in range(4) for result in run_round(number)]
    assert all(read_count > 10 for _, read_count in results), results
    starved_results = [result for result in results if "ConflictError" in result[0]]
    report_result(
        not starved_results,
        f"{len(starved_results)} of {len(results)} writers had failures: {starved_results}",
    )
