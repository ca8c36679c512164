"""A write to one shard must not be starved by read-only transactions (docs/rules T3).

Steps: no fault, default settings. 2 processes with 128 sessions each read, in a closed loop, a
player's coins and the price of one auction, which is on another shard, in one strong request.
Another client sets the price 5 times with a strong and 5 times with a causal write, each with the
default timeout of 2 s.
Expected: the writes succeed, as a transaction that writes the same field does.
Got: writes fail with Unavailable after their timeout, while those transactions succeed.
--control: the readers name the auction as the decider, so that they take no lock on it.
"""
import asyncio
import multiprocessing
import os
import time

from protocol_support import IS_CONTROL, find_key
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

SHARD_COUNT = 10
AUCTION_KEY = find_key("auction", 0, SHARD_COUNT)


def run_readers(config, stop_event, read_count):
    async def run_session(client, index):
        session, player_key = client.open_session(), find_key(
            f"player:{index}", 1 + index % 9, SHARD_COUNT
        )
        while not stop_event.is_set():
            request = Request(decider=AUCTION_KEY if IS_CONTROL else b"")
            try:
                await session.execute_request(
                    request.get_field(player_key, "coins").get_field(AUCTION_KEY, "price")
                )
                read_count.value += 1
            except TandemKVError:
                pass

    async def run_sessions():
        async with AsyncClient(config) as client:
            await asyncio.gather(
                *(
                    run_session(client, index)
                    for index in range(int(os.environ.get("SESSION_COUNT", 128)))
                )
            )

    asyncio.run(run_sessions())


with FaultCluster(shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    stop_event, read_count = multiprocessing.Event(), multiprocessing.Value("q", 0, lock=False)
    readers = [
        multiprocessing.Process(
            target=run_readers, args=(cluster.config, stop_event, read_count), daemon=True
        )
        for _ in range(2)
    ]
    for reader in readers:
        reader.start()
    time.sleep(2)
    assert read_count.value > 0, "no read has succeeded"
    start_time, first_read_count, counts = time.monotonic(), read_count.value, {}
    with Client(cluster.config) as client:
        for consistency in ("strong", "causal"):
            outcomes = [
                try_request(client, Request(consistency).set_field(AUCTION_KEY, "price", price))
                for price in range(5)
            ]
            counts[consistency] = count_outcomes(outcomes)
        print("last outcome:", repr(outcomes[-1]))
        other_key = find_key("bidder", 1, SHARD_COUNT)
        print(
            "transactions:",
            count_outcomes(
                try_request(
                    client,
                    Request()
                    .set_field(other_key, "bid", price)
                    .set_field(AUCTION_KEY, "price", price),
                )
                for price in range(5)
            ),
        )
    print(
        "reads per second:"
        f" {(read_count.value - first_read_count) / (time.monotonic() - start_time):.0f}"
    )
    stop_event.set()
    for reader in readers:
        reader.join(10)
    report_result(
        all(count == {"ok": 5} for count in counts.values()), f"single-shard writes: {counts}"
    )
