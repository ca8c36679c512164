#!/usr/bin/env python3
"""A record with a deadline has few fields, with random names, and has lost many others since the
last checkpoint. Each write of a new field passes over the deleted ones before the first present
one, and so does each deletion. So 2,000 causal writes a second are refused, without a fault.

--control gives the record no deadline.
"""

import asyncio
import collections
import random
import sys
import time

from report_support import AsyncClient, FaultCluster, Request, TandemKVError, report_result

BATCH_COUNT = 200
BATCH_SIZE = 1000
SESSION_COUNT = 1000
WRITE_COUNT = 10
WRITE_INTERVAL_SECONDS = 0.5
generator = random.Random(1)


def add_temporary_field(request):
    field = generator.randbytes(8).hex()
    return request.set_field("jobs", field, "x").delete_field("jobs", field)


async def create_record(session):
    request = Request().set_field("jobs", "count", 0)
    await session.execute_request(
        request if "--control" in sys.argv else request.set_expiry("jobs", 3600)
    )
    for _ in range(BATCH_COUNT):
        request = Request(timeout=60)
        for _ in range(BATCH_SIZE):
            add_temporary_field(request)
        await session.execute_request(request)


async def write_fields(session, counts):
    for _ in range(WRITE_COUNT):
        start_time = time.monotonic()
        try:
            await session.execute_request(add_temporary_field(Request("causal")))
            counts["ok"] += 1
        except TandemKVError as error:
            counts[type(error).__name__] += 1
        await asyncio.sleep(start_time + WRITE_INTERVAL_SECONDS - time.monotonic())


async def run_writes(config):
    counts = collections.Counter()
    async with AsyncClient(config) as client:
        await create_record(client.open_session())
        await asyncio.gather(
            *(write_fields(client.open_session(), counts) for _ in range(SESSION_COUNT))
        )
    return counts


with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    outcome_counts = asyncio.run(run_writes(cluster.config))
report_result(set(outcome_counts) == {"ok"}, dict(outcome_counts))
