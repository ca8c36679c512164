"""Trades on other fields starve a trade whose second condition is false, which gets `conflict`.

Promise (docs/client-api.md): a false condition gives `ConditionFailed`, and after a conflict a
transaction queues for its locks (docs/rules, T7).
Steps: no fault. 24 sessions trade between random pairs of 4 records on different shards, each with
a field of its own. Meanwhile 6 sessions try trades in which the seller lacks the item.
Expected: each of the latter fails with `ConditionFailed`, as in release 0.3.0.
Got: many fail with `conflict` after the whole timeout of 2 s, while all other trades succeed. The
attempt that confirms the failure (T8) has a named decider, which does not queue for the lock.
--control puts the false condition first, so it needs no confirmation.
--same-field: all sessions use one field. Then release 0.3.0 fails too.
--invalid-argument: those trades increment a field with text instead, which gives `InvalidArgument`.
"""

import asyncio
import collections
import random
import sys
import time

from protocol_support import IS_CONTROL, find_key
from report_support import AsyncClient, FaultCluster, Request, TandemKVError, report_result

SHARD_COUNT = 4
IS_INVALID = "--invalid-argument" in sys.argv
EXPECTED_ERROR = "InvalidArgumentError" if IS_INVALID else "ConditionFailedError"
keys = [find_key("guild", shard, SHARD_COUNT) for shard in range(SHARD_COUNT)]


def make_trade(field, has_item):
    buyer, seller = random.sample(keys, 2)
    conditions = [Request().require_at_least(buyer, field, -10**9),
                  Request().require_at_least(seller, field, -10**9 if has_item else 10**9)]
    if IS_INVALID and not has_item:
        conditions[1] = Request().increment_field(seller, "name", 1)
    if IS_CONTROL:
        conditions.reverse()
    return (conditions[0].add_operations(conditions[1])
            .increment_field(buyer, field, 1).increment_field(seller, field, -1))


async def run_trades(session, index, has_item, outcomes):
    field = "item" if "--same-field" in sys.argv else f"item:{index}"
    end_time = time.monotonic() + 20
    while time.monotonic() < end_time:
        try:
            await session.execute_request(make_trade(field, has_item))
            outcomes["ok"] += 1
        except TandemKVError as error:
            outcomes[type(error).__name__] += 1


async def run_scenario(cluster, valid_outcomes, invalid_outcomes):
    async with AsyncClient(cluster.config) as client:
        for key in keys:
            await client.open_session().execute_request(Request().set_field(key, "name", "text"))
        await asyncio.gather(*(
            run_trades(client.open_session(), index, index < 24,
                       valid_outcomes if index < 24 else invalid_outcomes) for index in range(30)))


with FaultCluster(node_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    valid_outcomes, invalid_outcomes = collections.Counter(), collections.Counter()
    asyncio.run(run_scenario(cluster, valid_outcomes, invalid_outcomes))
    assert set(valid_outcomes) == {"ok"}, valid_outcomes
    report_result(set(invalid_outcomes) == {EXPECTED_ERROR},
                  f"valid trades: {dict(valid_outcomes)}; others: {dict(invalid_outcomes)}")
