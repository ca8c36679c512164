"""Overlapping slow reads of several shards starve the writes to a small record.

Promise (docs/rules, T3): a request that waits for a lock has precedence over later prepares,
so that overlapping locks do not starve it.

Steps: default settings and no fault. For 30 s, 100 sessions repeat a strong read that counts the
500,000 fields of a guild twice, and gets a field of a player and of a shop on two other shards.
Each read takes some seconds. One session increments the shop's field, and another the player's,
each with a timeout of 20 s.

Expected: every write succeeds.
Got: a write to the player fails after 20 s, while hundreds of later reads complete.
--control: the reads omit the shop, so the player's shard is their decider and takes no lock.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from protocol_support import IS_CONTROL, execute_request, fill_record, find_key
from report_support import Client, FaultCluster, Request, count_outcomes, report_result

SHARD_COUNT = 4
READER_COUNT = 100


def repeat_request(client, request, delay_seconds, end_time):
    """Returns the outcome, the start time and the end time of each execution."""
    session, executions = client.open_session(), []
    time.sleep(delay_seconds)
    while (start_time := time.monotonic()) < end_time:
        executions.append((execute_request(session, request), start_time, time.monotonic()))
        time.sleep(0.1)
    return executions


with FaultCluster(node_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    player = find_key("player", 0, SHARD_COUNT)
    guild = find_key("guild", 2, SHARD_COUNT)
    shop = find_key("shop", 3, SHARD_COUNT)
    read = Request(timeout=30).count_prefix(guild, "").count_prefix(guild, "")
    read.get_field(player, "coins")
    if not IS_CONTROL:
        read.get_field(shop, "coins")
    with (
        Client(cluster.config) as reader,
        Client(cluster.config) as writer,
        ThreadPoolExecutor(READER_COUNT + 2) as executor,
    ):
        fill_record(reader, guild, 500000)
        end_time = time.monotonic() + 30
        read_futures = [
            executor.submit(repeat_request, reader, read, index * 0.05, end_time)
            for index in range(READER_COUNT)
        ]
        write_futures = [
            executor.submit(
                repeat_request, writer, Request(timeout=20).increment_field(key, "coins", 1), 0,
                end_time)
            for key in (player, shop)
        ]
        reads = [execution for future in read_futures for execution in future.result()]
        writes = [execution for future in write_futures for execution in future.result()]
    _, write_start, write_end = max(writes, key=lambda execution: execution[2] - execution[1])
    later_reads = [
        outcome for outcome, start, end in reads if write_start < start and end < write_end]
    counts = count_outcomes([outcome for outcome, _, _ in writes])
    report_result(
        set(counts) == {"ok"},
        f"writes: {counts}; the longest took {write_end - write_start:.1f} s; reads that began and "
        f"ended meanwhile: {count_outcomes(later_reads)}; longest read: "
        f"{max(end - start for _, start, end in reads):.1f} s",
    )
