#!/usr/bin/env python3
"""Trades among a hundred players make every key scan of those players time out.

Promise (docs/client-api.md): a scan tests each key like a separate read.
Steps: no fault. 300 sessions trade coins between random pairs of 100 players on 4 shards. Meanwhile
read each player with a separate strong request, and then run `tandemkv scan player:`.
Expected: the scan lists the 100 keys, as the separate reads find them.
Got: all reads succeed, but the scan fails with `unavailable` after its retries.
--control: the trades are among 100 records with another prefix.
"""

import asyncio
import collections
import random
import sys

from report_support import AsyncClient, FaultCluster, Request, TandemKVError, report_result

PLAYER_COUNT = 100
SESSION_COUNT = 300
traded_prefix = "trader:" if "--control" in sys.argv else "player:"


async def run_trades(session, outcomes):
    while True:
        seller, buyer = random.sample(range(PLAYER_COUNT), 2)
        try:
            await session.execute_request(
                Request().increment_field(f"{traded_prefix}{seller}", "coins", 1)
                .increment_field(f"{traded_prefix}{buyer}", "coins", -1))
            outcomes["ok"] += 1
        except TandemKVError as error:
            outcomes[type(error).__name__] += 1


async def run_scenario(cluster):
    async with AsyncClient(cluster.config) as client:
        session, outcomes = client.open_session(), collections.Counter()
        for index in range(PLAYER_COUNT):
            await session.execute_request(Request().set_field(f"player:{index}", "coins", 100))
        tasks = [asyncio.create_task(run_trades(client.open_session(), outcomes))
                 for _ in range(SESSION_COUNT)]
        await asyncio.sleep(2)
        for index in range(PLAYER_COUNT):
            await session.execute_request(Request(timeout=10).require_record(f"player:{index}"))
        scan = await asyncio.to_thread(cluster.run_command, "scan", "player:", timeout_seconds=120)
        for task in tasks:
            task.cancel()
    return scan, outcomes


with FaultCluster(node_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    scan, outcomes = asyncio.run(run_scenario(cluster))
    key_count = len(scan.stdout.split())
    report_result(scan.returncode == 0 and key_count == PLAYER_COUNT,
                  f"the scan listed {key_count} of {PLAYER_COUNT} keys with stderr={scan.stderr!r};"
                  f" trades: {dict(outcomes)}")
