"""Rule T3: a request has no precedence behind a lock that T4 has failed to resolve, so the outage
of one shard stops no transaction on unlocked records of other shards.

Steps: 5 nodes, replica_count = 3. Two nodes are paused, so that a buyer's shard has no majority,
and its purchase leaves a lock on a shop. 8 sessions run transactions on a guild, which is on the
shop's shard, and a bank. One more session writes the guild, the shop and the bank. Each session has
its own field.
Expected: the transactions of the 8 sessions succeed, as in release 0.3.0.
Got: they stall and fail with `conflict`. They queue behind the other session as its rivals for the
guild, also while it waits for the shop's overdue lock.
--control: that session writes the shop before the guild, so it is no rival for the guild.
"""

import asyncio
import collections
import signal
import time

from membership_support import MembershipCluster
from protocol_support import IS_CONTROL, find_key
from report_support import AsyncClient, Request, TandemKVError, report_result

SHARD_COUNT = 16


async def run_transactions(client, field, keys, duration_seconds):
    """Returns the count of each outcome."""
    session, outcomes = client.open_session(), collections.Counter()
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        request = Request()
        for key in keys:
            request.increment_field(key, field, 1)
        try:
            await session.execute_request(request)
            outcomes["ok"] += 1
        except TandemKVError as error:
            outcomes[type(error).__name__] += 1
    return outcomes


async def run_scenario(cluster):
    shards = cluster.get_status()["shards"][:SHARD_COUNT]
    paused_ids = {shards[0]["leader"], min(set(shards[0]["voters"]) - {shards[0]["leader"]})}
    shop_shard, bank_shard, *_ = (
        index for index, shard in enumerate(shards)
        if shard["leader"] not in paused_ids and len(set(shard["voters"]) - paused_ids) >= 2)
    buyer, shop, guild, bank = (
        find_key(prefix, shard, SHARD_COUNT) for prefix, shard in
        (("player", 0), ("shop", shop_shard), ("guild", shop_shard), ("bank", bank_shard)))
    async with AsyncClient(cluster.config) as buyer_client, AsyncClient(cluster.config) as client:
        await run_transactions(buyer_client, "sword", [buyer, shop], 0.1)
        for node_id in paused_ids:
            cluster.nodes[node_id].send_signal(signal.SIGSTOP)
        await asyncio.gather(run_transactions(buyer_client, "sword", [buyer, shop], 0.1),
                             asyncio.sleep(3))
        rival_keys = [shop, guild, bank] if IS_CONTROL else [guild, shop, bank]
        rival_outcomes, *outcomes = await asyncio.gather(
            run_transactions(client, "rival", rival_keys, 15),
            *(run_transactions(client, f"member:{index}", [guild, bank], 15) for index in range(8)))
    return rival_outcomes, sum(outcomes, collections.Counter())


with MembershipCluster(5, 3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    rival_outcomes, outcomes = asyncio.run(run_scenario(cluster))
    report_result(set(outcomes) == {"ok"},
                  f"without the shop: {dict(outcomes)}; with the shop: {dict(rival_outcomes)}")
