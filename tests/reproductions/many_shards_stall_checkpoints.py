"""With 4,096 shards, a light write load stalls all writes for seconds and moves thousands of
leaderships.

Promises: shard_count may be 1 to 4,096 (docs/configuration.md), overload causes no election
(docs/flow-control.md), and excess requests get `overloaded`.

Steps: three nodes with memory_bytes = 512MiB and 4,096 shards. For 25 s, 100 sessions each write a
new value of 12,000 bytes ten times per second, which is at most 12 MB/s. With --control the cluster
has 16 shards.

Expected: no request is unavailable or indeterminate, and there is no election.
Got: after about 10 s, no write succeeds for 2 to 10 s and 100 or more fail. Some runs have
thousands of elections. The duration depends on the latency of fdatasync, so TMPDIR must be on a
disk.
"""

import asyncio
import os
import sys
import time

from report_support import (
    AsyncClient,
    FaultCluster,
    Request,
    TandemKVError,
    count_outcomes,
    fetch_metric,
    report_result,
)

DURATION_SECONDS = 25


def sum_terms(cluster):
    return sum(shard["term"] for shard in cluster.get_status()["shards"])


async def run_load(cluster):
    """Returns the outcomes, and the number of successful writes in each second."""
    outcomes, success_counts = [], [0] * (DURATION_SECONDS + 5)
    value = os.urandom(12000)

    async def run_session(session, session_index):
        while time.monotonic() < start_time + DURATION_SECONDS:
            try:
                await session.execute_request(
                    Request().set_field(f"save:{session_index}:{len(outcomes)}", "data", value)
                )
                outcomes.append(None)
                success_counts[int(time.monotonic() - start_time)] += 1
            except TandemKVError as error:
                outcomes.append(error)
            await asyncio.sleep(0.1)

    async with AsyncClient(cluster.config) as client:
        start_time = time.monotonic()
        await asyncio.gather(*(run_session(client.open_session(), index) for index in range(100)))
    return outcomes, success_counts[:DURATION_SECONDS]


with FaultCluster(node_count=3, shard_count=16 if "--control" in sys.argv else 4096) as cluster:
    cluster.start_cluster()
    time.sleep(5)
    initial_term_sum = sum_terms(cluster)
    initial_checkpoint_count = fetch_metric(1, "checkpoints_total")
    outcomes, success_counts = asyncio.run(run_load(cluster))
    checkpoint_count = fetch_metric(1, "checkpoints_total") - initial_checkpoint_count
    election_count = sum_terms(cluster) - initial_term_sum
counts = count_outcomes(outcomes)
is_passed = election_count == 0 and set(counts) <= {"ok", "OverloadedError"}
assert checkpoint_count > 0 or not is_passed, "no checkpoint has ended during the load"
report_result(
    is_passed,
    f"{election_count} elections; {checkpoint_count:.0f} checkpoints; {counts}; "
    f"successful writes per second {success_counts}",
)
