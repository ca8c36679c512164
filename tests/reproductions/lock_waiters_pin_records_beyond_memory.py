"""Requests that wait for a lock keep their records in the cache, beyond memory_bytes.

Promise: resident memory stays within memory_bytes at any load.
Trigger: 8,000 players with accounts of 240 KB pay into an auction on their own shard and a treasury
on another, with a timeout of 8 s. There is no fault.
Cause: RequestGate::await_records (src/shard/request/request_gate.cc) pins what it loads, and only
await_capacity releases the pins. await_lock keeps them, the waiting pool counts only the encoded
request, and a full cache stops no load of a clean record.
Control: the same transactions with an auction and a treasury per player, so that none waits.
"""

import asyncio
import collections
import sys
import time

from stress_support import AsyncClient, Client, Cluster, Request, TandemKVError, report_result

ACCOUNT_COUNT = 8000
FIELD_COUNT = 60
FIELD_BYTES = 4000
MEMORY_MEBIBYTES = 512
BID_SECONDS = 12
IS_CONTROL = "--control" in sys.argv


def find_tags(cluster):
    """Return tags of the lowest and the highest shard. Transactions queue on the lower one."""
    with Client(cluster.config) as client:
        session = client.open_session()
        shards = {str(index): cluster.find_shard(session, str(index)) for index in range(12)}
    return min(shards, key=shards.get), max(shards, key=shards.get)


async def load_accounts(client, keys):
    session = client.open_session()
    for key in keys:
        request = Request(timeout=30)
        for field_index in range(FIELD_COUNT):
            request.set_field(key, f"item:{field_index}", bytes(FIELD_BYTES))
        await session.execute_request(request)


async def run_bidder(client, request, start_delay_seconds, end_time, outcomes):
    session = client.open_session()
    await asyncio.sleep(start_delay_seconds)
    while time.monotonic() < end_time:
        try:
            await session.execute_request(request)
            outcomes["ok"] += 1
        except TandemKVError as error:
            outcomes[type(error).__name__] += 1
        await asyncio.sleep(3 if IS_CONTROL else 0.5)


async def run_scenario(cluster):
    realm_tag, treasury_tag = find_tags(cluster)
    keys = [f"{{{realm_tag}}}:player:{index}" for index in range(ACCOUNT_COUNT)]
    async with AsyncClient(cluster.config) as client:
        remaining_keys = iter(keys)
        await asyncio.gather(*(load_accounts(client, remaining_keys) for _ in range(8)))
        print("peak resident memory after the load, in MiB:", cluster.get_node_memory())
        outcomes, bidders = collections.Counter(), []
        end_time = time.monotonic() + BID_SECONDS
        for index, key in enumerate(keys):
            suffix = index if IS_CONTROL else ""
            request = (Request(timeout=8).increment_field(key, "coins", -2)
                       .increment_field(f"{{{realm_tag}}}:auction{suffix}", "escrow", 1)
                       .increment_field(f"{{{treasury_tag}}}:treasury{suffix}", "fees", 1))
            bidders.append(
                run_bidder(client, request, 3 * index / ACCOUNT_COUNT, end_time, outcomes))
        await asyncio.gather(*bidders)
        print("bids:", dict(outcomes))


with Cluster(3, 4, {"memory_bytes": f"{MEMORY_MEBIBYTES}MiB"}) as cluster:
    asyncio.run(run_scenario(cluster))
    peak_mebibytes = cluster.get_node_memory()
report_result(
    None not in peak_mebibytes and max(peak_mebibytes) <= MEMORY_MEBIBYTES,
    f"peak resident memory of the nodes: {peak_mebibytes} MiB, with memory_bytes of"
    f" {MEMORY_MEBIBYTES} MiB",
)
