"""One hot item with 20,000 bidders must not collapse throughput, and overload is no failure
(docs/flow-control.md).

Steps: no fault, default settings. 20,000 sessions each buy one offer at the same time: a
transaction tests the offer's price and debits the player. No two of them conflict, since they share
their read locks. A bystander reads another shard of the offer's leader.
Expected: all purchases succeed within their timeout of 10 s, as they do with many offers, and the
leader stays.
Got: every request on the record decodes and tests every lock on it, so the time grows with the
square of the count. The burst takes about eight times as long, and purchases fail with Overloaded
or Conflict.
--control: the sessions buy 1,000 different offers, which are all on the same shard.
"""
import asyncio
import os
import threading
import time
from pathlib import Path

from protocol_support import IS_CONTROL, find_key, get_leaders
from report_support import (
    AsyncClient,
    Client,
    FaultCluster,
    Request,
    count_outcomes,
    report_result,
    try_request,
)

SHARD_COUNT, SESSION_COUNT = 10, int(os.environ.get("SESSION_COUNT", 20000))
TAG = "{" + find_key("shop", 0, SHARD_COUNT) + "}"


def get_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_bystander(config, key, stop_event):
    """Returns the longest duration of a causal read in seconds."""
    max_duration = 0
    with Client(config) as client:
        while not stop_event.wait(0.01):
            start_time = time.monotonic()
            try_request(client, Request("causal").get_field(key, "coins"))
            max_duration = max(max_duration, time.monotonic() - start_time)
    return max_duration


async def run_scenario(cluster):
    leaders = get_leaders(cluster)
    async with AsyncClient(cluster.config, default_timeout=10) as client:
        request = Request()
        for index in range(1000):
            request.set_field(f"{TAG}offer:{index}", "price", 30)
        await client.open_session().execute_request(request)
        requests = [
            Request()
            .increment_field(f"player:{index}", "coins", -30)
            .require_equal(f"{TAG}offer:{index % 1000 if IS_CONTROL else 0}", "price", 30)
            for index in range(SESSION_COUNT)
        ]
        sessions, stop_event = [client.open_session() for _ in requests], threading.Event()
        bystander = asyncio.get_running_loop().run_in_executor(
            None,
            measure_bystander,
            cluster.config,
            find_key("bystander", leaders.index(leaders[0], 1), SHARD_COUNT),
            stop_event,
        )
        await asyncio.sleep(0.3)
        start_time, cpu_seconds = time.monotonic(), get_cpu_seconds(cluster.nodes[leaders[0]])
        outcomes = await asyncio.gather(
            *(session.execute_request(request) for session, request in zip(sessions, requests)),
            return_exceptions=True,
        )
        duration_seconds = time.monotonic() - start_time
        stop_event.set()
        counts = count_outcomes(outcomes)
        resignation_count = sum(
            cluster.read_log(node_id).count("stops leading") for node_id in cluster.founder_ids
        )
        return (
            list(counts) == ["ok"] and resignation_count == first_resignation_count,
            (
                f"outcomes={counts} duration_seconds={duration_seconds:.1f} "
                f"max_bystander_seconds={await bystander:.2f} "
                "leader_cpu_seconds="
                f"{get_cpu_seconds(cluster.nodes[leaders[0]]) - cpu_seconds:.1f} "
                f"lost_leadership_count={resignation_count - first_resignation_count}"
            ),
        )


with FaultCluster(shard_count=SHARD_COUNT, memory_bytes=None) as cluster:
    cluster.start_cluster()
    first_resignation_count = sum(
        cluster.read_log(node_id).count("stops leading") for node_id in cluster.founder_ids
    )
    report_result(*asyncio.run(run_scenario(cluster)))
