"""After a pause, retries keep a hot item overloaded at a rate that it served before.

Promise (docs/flow-control.md): overload is no failure, and a stall or a burst only costs time.

Steps: 3 nodes and 10 shards. Purchases of one item arrive at PURCHASE_RATE (default 180) per
second, whether or not earlier ones have ended. Each has an idempotency key without a tag, and is
repeated after an error for up to 30 s. After 10 s all nodes pause for 5 s, and the load continues
for 45 s. --control omits the pause.

Expected: as many purchases succeed in the last 10 s as arrive, less a tenth.
Got with 0.2.0: a third or less.
"""

import asyncio
import os
import time

from protocol_support import IS_CONTROL
from report_support import AsyncClient, FaultCluster, Request, TandemKVError, report_result

PURCHASE_RATE = int(os.environ.get("PURCHASE_RATE", 180))
DURATION_SECONDS = 60
BUCKET_SECONDS = 5


async def run_load(cluster):
    """Returns the successful purchases per second of each bucket."""
    success_counts = [0] * (DURATION_SECONDS // BUCKET_SECONDS + 1)

    async def run_purchase(index):
        request = (
            Request()
            .increment_field("item", "sold", 1)
            .increment_field(f"player:{index}", "coins", -30)
            .set_idempotency_key(f"order:{index}")
        )
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            try:
                await client.open_session().execute_request(request)
                success_counts[int(time.monotonic() - start_time) // BUCKET_SECONDS] += 1
                return
            except TandemKVError:
                await asyncio.sleep(0.1)

    async def pause_cluster():
        await asyncio.sleep(10)
        await asyncio.to_thread(cluster.pause_nodes, 1, 2, 3, duration_seconds=5)

    async with AsyncClient(cluster.config) as client:
        start_time = time.monotonic()
        tasks = [] if IS_CONTROL else [asyncio.create_task(pause_cluster())]
        for index in range(PURCHASE_RATE * DURATION_SECONDS):
            await asyncio.sleep(start_time + index / PURCHASE_RATE - time.monotonic())
            tasks.append(asyncio.create_task(run_purchase(index)))
        for task in tasks:
            task.cancel()
    return [count // BUCKET_SECONDS for count in success_counts[:-1]]


with FaultCluster(node_count=3, shard_count=10, memory_bytes=None) as cluster:
    cluster.start_cluster()
    rates = asyncio.run(run_load(cluster))
assert rates[1] >= 0.9 * PURCHASE_RATE, f"the item was overloaded before the pause: {rates}"
report_result(sum(rates[-2:]) / 2 >= 0.9 * PURCHASE_RATE, f"successes per second {rates}")
