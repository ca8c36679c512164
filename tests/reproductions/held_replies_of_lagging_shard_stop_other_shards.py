"""Strong reads of a lagging shard fill the node's waiting pool, and healthy shards refuse requests.

Promise: overload refuses the heaviest connections first; a connection below its share hardly waits.
Trigger: with default settings, one shard has a replication lag. One client reads 30 KB accounts
strongly after a causal write to each, 400 a second. Another client sends 20 requests a second to a
healthy shard of the same node, on a record with a time to live.
Cause: ReplyQueue::queue_reply (src/shard/request/reply_queue.cc) keeps each result until its
commit, also after the request's timeout, in the node's pool of waiting requests.
AdmissionControl::admit_to_waiting_pool (src/shard/admission/admission_control.cc) limits a shard
only by count, and a connection not at all. Once the pool is full, every request of any shard that
must wait for the time, a disk read, a lock or a commit gets `overloaded (wait_queue)`.
Control: the same lag without the strong reads.
"""

import asyncio
import collections
import os
import sys
import time

from stress_support import AsyncClient, Client, Cluster, Request, TandemKVError, report_result

ACCOUNT_COUNT = 200
LAG_WRITE_COUNT = 20_000
READ_COUNT = 3000
READS_PER_SECOND = 400


def find_tags_with_one_leader(cluster):
    """Return a shard, a tag of it, and a tag of another shard that has the same leader."""
    with Client(cluster.config) as client:
        session = client.open_session()
        tags = {cluster.find_shard(session, str(index)): str(index) for index in range(20)}
    leaders = cluster.get_shard_leaders()
    return next(
        (shard, tags[shard], tags[other_shard])
        for shard in tags
        for other_shard in tags
        if shard != other_shard and leaders[shard] == leaders[other_shard]
    )


async def count_outcome(session, request, outcomes):
    try:
        await session.execute_request(request)
        outcomes["ok"] += 1
    except TandemKVError as error:
        outcomes[str(error)[:70]] += 1


async def move_player(client, key):
    session = client.open_session()
    for position in range(LAG_WRITE_COUNT // ACCOUNT_COUNT):
        await session.execute_request(Request("causal").set_field(key, "position", position))


async def run_scenario(cluster):
    lagging_shard, lagging_tag, healthy_tag = find_tags_with_one_leader(cluster)
    keys = [f"{{{lagging_tag}}}:player:{index}" for index in range(ACCOUNT_COUNT)]
    login_key = f"{{{healthy_tag}}}:login"
    read_outcomes, healthy_outcomes = collections.Counter(), collections.Counter()
    async with AsyncClient(cluster.config) as client, AsyncClient(cluster.config) as light_client:
        session = client.open_session()
        for key in keys:
            await session.execute_request(Request().set_field(key, "save", os.urandom(30_000)))
        light_session = light_client.open_session()
        await light_session.execute_request(
            Request().set_field(login_key, "owner", "a").set_expiry(login_key, 3600))
        assert cluster.run_command("shard", "throttle", lagging_shard, 500).returncode == 0
        await asyncio.gather(*(move_player(client, key) for key in keys))
        reads, start_time = [], time.monotonic()
        for index in range(0 if "--control" in sys.argv else READ_COUNT):
            request = Request().get_record(keys[index % ACCOUNT_COUNT])
            reads.append(asyncio.create_task(
                count_outcome(client.open_session(), request, read_outcomes)))
            await asyncio.sleep(start_time + index / READS_PER_SECOND - time.monotonic())
        await asyncio.gather(*reads)
        print("reads of the lagging shard, all of which have ended:", dict(read_outcomes))
        for _ in range(100):
            await count_outcome(
                light_session, Request().get_field(login_key, "owner"), healthy_outcomes)
            await asyncio.sleep(0.05)
        cluster.run_command("shard", "throttle", lagging_shard)
    return dict(healthy_outcomes)


with Cluster(node_count=3, shard_count=6) as cluster:
    outcomes = asyncio.run(run_scenario(cluster))
report_result(set(outcomes) == {"ok"}, f"requests of the healthy shard: {outcomes}")
