"""A replication lag of 100,000 causal writes on one shard fails all large writes of other shards.

Promise: 100,000 pending entries fail no causal request, and the comment at has_backlog_capacity: a
shard without a quorum cannot stop the others.
Trigger: with default settings, one shard gets a backlog of 100,000 causal writes of 400 bytes, as
in the brief. Another client writes saves of 200 KB to a healthy shard that the same node leads.
Cause: AdmissionControl::has_large_entry_capacity (src/shard/admission/admission_control.cc) admits
a request above 128 KiB only while the pending entries of the whole node, small ones included, are
below an eighth of max_pending_bytes (32 MiB). One shard may take two thirds of it.
Control: the same writes without `shard throttle`.
"""

import asyncio
import collections
import os
import sys

from stress_support import AsyncClient, Client, Cluster, Request, TandemKVError, report_result

LAG_WRITE_COUNT = 100_000
SESSION_COUNT = 500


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


async def write_causally(client, key, value, write_count, outcomes):
    session = client.open_session()
    for _ in range(write_count):
        try:
            await session.execute_request(Request("causal").set_field(key, "state", value))
            outcomes["ok"] += 1
        except TandemKVError as error:
            outcomes[type(error).__name__] += 1


async def run_scenario(cluster):
    lagging_shard, lagging_tag, healthy_tag = find_tags_with_one_leader(cluster)
    lag_outcomes, save_outcomes = collections.Counter(), collections.Counter()
    async with AsyncClient(cluster.config) as mover, AsyncClient(cluster.config) as saver:
        if "--control" not in sys.argv:
            assert cluster.run_command("shard", "throttle", lagging_shard, 100).returncode == 0
        await asyncio.gather(*(
            write_causally(mover, f"{{{lagging_tag}}}:player:{index}", os.urandom(400),
                           LAG_WRITE_COUNT // SESSION_COUNT, lag_outcomes)
            for index in range(SESSION_COUNT)))
        print("writes of the lagging shard:", dict(lag_outcomes))
        await asyncio.gather(*(
            write_causally(saver, f"{{{healthy_tag}}}:player:{index}", os.urandom(200_000), 4,
                           save_outcomes)
            for index in range(5)))
        cluster.run_command("shard", "throttle", lagging_shard)
    return dict(save_outcomes)


with Cluster(node_count=3, shard_count=6) as cluster:
    outcomes = asyncio.run(run_scenario(cluster))
report_result(set(outcomes) == {"ok"}, f"saves of 200 KB on the healthy shard: {outcomes}")
