"""Rule T3: a request that conflicts with a lock waits for it, and no request fails in a healthy
cluster.

Steps: no fault, default settings. For 10 s, 64 sessions of four clients each buy their own item (a
field of its own) from one shop's record, in transactions with the default decider, so that none
conflicts with another. Three more sessions use the shop's record alone, with the default timeout of
2 s: a strong `get_record`, a strong `set_expiry`, and a causal `get_record`.
Expected: these requests succeed.
Got: they time out, since each new transaction takes its lock although they wait. --readers uses
read-only transactions on one field as the load, and one causal and one strong write of that field.
--control gives each session a shop of its own.
"""
import asyncio
import contextlib
import sys
import time

from report_support import (
    AsyncClient,
    FaultCluster,
    Request,
    TandemKVError,
    count_outcomes,
    report_result,
)

is_control, has_readers = "--control" in sys.argv, "--readers" in sys.argv
PROBES = (
    {
        "causal increment": lambda: Request("causal").increment_field("shop:1", "stock", 1),
        "strong increment": lambda: Request().increment_field("shop:1", "stock", 1),
    }
    if has_readers
    else {
        "strong get_record": lambda: Request().get_record("shop:1"),
        "strong set_expiry": lambda: Request().set_expiry("shop:1", 3600),
        "causal get_record": lambda: Request("causal").get_record("shop:1"),
    }
)


async def run_transactions(client, index, deadline):
    session, shop = client.open_session(), f"shop:{index + 2 if is_control else 1}"
    while time.monotonic() < deadline:
        request = (
            Request().get_field(f"player:{index}", "coins").get_field(shop, "stock")
            if has_readers
            else Request()
            .increment_field(f"player:{index}", "coins", -1)
            .increment_field(shop, f"item:{index}", 1)
        )
        try:
            await session.execute_request(request)
        except TandemKVError:
            pass
        await asyncio.sleep(index % 4 / 1000)


async def run_probe(client, make_request, deadline):
    session, outcomes, max_seconds = client.open_session(), [], 0
    await asyncio.sleep(0.3)
    while (start_time := time.monotonic()) < deadline:
        try:
            outcomes.append(await session.execute_request(make_request()))
        except TandemKVError as error:
            outcomes.append(error)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
        await asyncio.sleep(0.01)
    return count_outcomes(outcomes), round(max_seconds, 3)


async def run_load(cluster):
    async with contextlib.AsyncExitStack() as stack:
        client, *others = [
            await stack.enter_async_context(AsyncClient(cluster.config)) for _ in range(5)
        ]
        deadline = time.monotonic() + 10
        return await asyncio.gather(
            *(run_probe(client, make_request, deadline - 2) for make_request in PROBES.values()),
            *(run_transactions(others[index % 4], index, deadline) for index in range(64)),
        )


with FaultCluster(shard_count=16) as cluster:
    cluster.start_cluster()
    results = dict(zip(PROBES, asyncio.run(run_load(cluster))))
    report_result(
        all(set(counts) == {"ok"} for counts, _ in results.values()),
        f"(outcomes, slowest seconds): {results}",
    )
