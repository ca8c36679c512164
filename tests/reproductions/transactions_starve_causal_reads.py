"""Reads of a hot item must be answered while it is bid on (docs/rules T3).

Steps: no fault, default settings. 64 sessions bid on one auction in a closed loop. Each bid has an
idempotency key without the auction's {tag}, so it is a transaction that locks the auction's price.
Another client reads the price 10 times with each consistency, and counts the auction's 20,000
fields 10 times, with the default timeout of 2 s.
Expected: the reads succeed.
Got: strong reads of the price succeed. Every causal read, and every count (a sliced request), fails
with Unavailable after its timeout.
--control: the idempotency keys have the auction's {tag}, so the bids take no lock.
"""
import asyncio
import multiprocessing
import os
import time
import uuid

from protocol_support import IS_CONTROL, fill_record
from report_support import (
    AsyncClient,
    Client,
    FaultCluster,
    Request,
    TandemKVError,
    count_outcomes,
    report_result,
    try_request,
)

AUCTION_KEY = "auction:1"
SESSION_COUNT = int(os.environ.get("SESSION_COUNT", 64))


def run_bidders(config, stop_event, bid_count):
    async def run_session(client):
        session = client.open_session()
        while not stop_event.is_set():
            key = ("{auction:1}" if IS_CONTROL else "") + f"bid:{uuid.uuid4()}"
            try:
                await session.execute_request(
                    Request().increment_field(AUCTION_KEY, "price", 1).set_idempotency_key(key)
                )
                bid_count.value += 1
            except TandemKVError:
                pass

    async def run_sessions():
        async with AsyncClient(config) as client:
            await asyncio.gather(*(run_session(client) for _ in range(SESSION_COUNT)))

    asyncio.run(run_sessions())


def measure_reads(client, make_request):
    """Returns the counts of the outcomes, and the sorted durations in ms."""
    outcomes, durations_ms = [], []
    for _ in range(10):
        start_time = time.monotonic()
        outcomes.append(try_request(client, make_request()))
        durations_ms.append(round(1000 * (time.monotonic() - start_time)))
    return count_outcomes(outcomes), sorted(durations_ms)


with FaultCluster(shard_count=16) as cluster:
    cluster.start_cluster()
    stop_event, bid_count = multiprocessing.Event(), multiprocessing.Value("q", 0, lock=False)
    bidders = multiprocessing.Process(
        target=run_bidders, args=(cluster.config, stop_event, bid_count), daemon=True
    )
    bidders.start()
    with Client(cluster.config) as client:
        fill_record(client, AUCTION_KEY, 20000)
        time.sleep(2)
        assert bid_count.value > 0, "no bid has succeeded"
        start_time, first_bid_count = time.monotonic(), bid_count.value
        reports = {
            "strong get_field": measure_reads(
                client, lambda: Request().get_field(AUCTION_KEY, "price")
            ),
            "causal get_field": measure_reads(
                client, lambda: Request("causal").get_field(AUCTION_KEY, "price")
            ),
            "strong count_prefix": measure_reads(
                client, lambda: Request().count_prefix(AUCTION_KEY, "")
            ),
        }
    print(
        "bids per second:"
        f" {(bid_count.value - first_bid_count) / (time.monotonic() - start_time):.0f}"
    )
    stop_event.set()
    bidders.join(10)
    report_result(
        all(counts == {"ok": 10} for counts, _ in reports.values()),
        f"outcomes and durations in ms: {reports}",
    )
