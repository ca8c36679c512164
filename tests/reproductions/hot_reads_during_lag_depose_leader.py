"""A hot item and a replication lag of 100,000 causal writes must not blow up latency, and overload
is no failure (docs/flow-control.md).

Steps: default settings, no node fails. Replication of one shard lags: the followers' disks stall
(with --throttle: `shard throttle`). 4,000 sessions make one causal write each. 100,000 causal
appends to one chat channel follow. Each of the 4,000 sessions then reads the channel's last 10
lines once, while a bystander reads another shard of the same node. The lag then ends.
Expected: the reads take microseconds each, the leader stays, and no write is lost.
Got: each read walks all 100,000 pending versions of the list's header. The leader's loop stalls for
seconds and reads time out. In most runs it also loses all of its leaderships, and with them the
acknowledged causal writes.
--control: the 100,000 appends go to 500 channels.
"""
import asyncio
import sys
import threading
import time

from protocol_support import IS_CONTROL, find_key, get_leaders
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

SHARD_COUNT, READER_COUNT = 10, 4000
TAG = "{" + find_key("zone", 0, SHARD_COUNT) + "}"


def set_lag(cluster, leader_id, has_lag):
    if "--throttle" in sys.argv:
        cluster.run_command("shard", "throttle", 0, *([1] if has_lag else []))
        return
    for node_id in set(cluster.founder_ids) - {leader_id}:
        cluster.set_faults(node_id, write_delay_us=-1 if has_lag else 0)


async def measure_request(session, request):
    """Returns the duration in seconds, and None or the TandemKVError."""
    start_time = time.monotonic()
    try:
        await session.execute_request(request)
    except TandemKVError as error:
        return time.monotonic() - start_time, error
    return time.monotonic() - start_time, None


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
    leaders, lost_numbers = get_leaders(cluster), []
    leader_id = leaders[0]
    async with AsyncClient(
        cluster.config, on_lost_writes=lambda _, numbers: lost_numbers.extend(numbers)
    ) as client:
        await client.open_session().execute_request(
            Request().append_element(TAG + "chat:0", "lines", "first", 100)
        )
        set_lag(cluster, leader_id, True)
        readers = [client.open_session() for _ in range(READER_COUNT)]
        await asyncio.gather(
            *(
                session.execute_request(
                    Request("causal").set_field(f"{TAG}player:{index}", "position", "1,1")
                )
                for index, session in enumerate(readers)
            )
        )
        writers = [client.open_session() for _ in range(200)]

        async def append_lines(session):
            for index in range(500):
                await session.execute_request(
                    Request("causal").append_element(
                        f"{TAG}chat:{index if IS_CONTROL else 0}", "lines", "hello", 100
                    )
                )

        await asyncio.gather(*map(append_lines, writers))
        assert "stops leading shard 0" not in cluster.read_log(
            leader_id
        ), "the leader changed before the reads"
        stop_event = threading.Event()
        bystander = asyncio.get_running_loop().run_in_executor(
            None,
            measure_bystander,
            cluster.config,
            find_key("player", leaders.index(leader_id, 1), SHARD_COUNT),
            stop_event,
        )
        await asyncio.sleep(0.3)
        reads = await asyncio.gather(
            *(
                measure_request(
                    session, Request("causal").get_list_tail(TAG + "chat:0", "lines", 10)
                )
                for session in readers
            )
        )
        await asyncio.sleep(0.5)
        set_lag(cluster, leader_id, False)
        stop_event.set()
        await asyncio.sleep(4)
        is_deposed = "stops leading shard 0" in cluster.read_log(leader_id)
        return (
            not is_deposed and not lost_numbers and not any(error for _, error in reads),
            (
                f"is_deposed={is_deposed} lost_write_count={len(lost_numbers)} "
                f"reads={count_outcomes(error for _, error in reads)} "
                f"max_read_seconds={max(duration for duration, _ in reads):.2f} "
                f"max_bystander_seconds={await bystander:.2f}"
            ),
        )


with FaultCluster(shard_count=SHARD_COUNT, memory_bytes=None) as cluster:
    cluster.start_cluster()
    report_result(*asyncio.run(run_scenario(cluster)))
