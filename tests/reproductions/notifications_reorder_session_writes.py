#!/usr/bin/env python3
"""A subscriber gets a transaction's write after a later write of the same session to the same key.

Promise (docs/guarantees.md): a subscription gets its key's committed writes in order.
Steps: each of 100 sessions has one record, to which another client subscribes. In a loop, the
session sets the field "item" to N in a cross-shard transaction, awaits the reply, and then sets the
field "equipped" to N in a strong write. Transfer a leadership up to 100 times, with no fault.
Expected: the notification of item=N precedes that of equipped=N, or there is a gap.
Got: equipped=N comes first, and has the lower index. `tandemkv changes` has the same order.
--control: the first write is to the record's shard alone.
"""

import asyncio
import json
import sys

from report_support import AsyncClient, FaultCluster, Request, TandemKVError, report_result

SESSION_COUNT = 100
is_control = "--control" in sys.argv
keys = [f"player:{index}" for index in range(SESSION_COUNT)]


def find_reordered_writes(output_path, acknowledged_writes):
    """Returns the acknowledged writes of item that were notified after that of equipped."""
    equipped_writes, reordered_writes = set(), []
    for line in output_path.read_text().split("\n")[:-1]:
        notification = json.loads(line)
        for change in notification.get("changes", ()):
            write = (notification["key"], int(change["value"]))
            if change["field"] == "equipped":
                equipped_writes.add(write)
            elif write in equipped_writes and write in acknowledged_writes:
                reordered_writes.append(write)
    return reordered_writes


async def run_scenario(cluster, output_path):
    acknowledged_writes = set()

    async def run_session(key):
        session, number = client.open_session(), 0
        while True:
            number += 1
            try:
                request = Request().set_field(key, "item", number)
                if not is_control:
                    request.set_field(f"ledger:{key}", "item", number)
                await session.execute_request(request)
                acknowledged_writes.add((key, number))
                await session.execute_request(Request().set_field(key, "equipped", number))
            except TandemKVError:
                await asyncio.sleep(0.1)

    async with AsyncClient(cluster.config) as client:
        tasks = [asyncio.create_task(run_session(key)) for key in keys]
        for round_index in range(100):
            await asyncio.to_thread(cluster.run_command, "shard", "transfer", round_index % 8,
                                    round_index % 3 + 1)
            if reordered_writes := find_reordered_writes(output_path, acknowledged_writes):
                break
        for task in tasks:
            task.cancel()
    assert acknowledged_writes, "no write was acknowledged"
    return reordered_writes


with FaultCluster(node_count=3, shard_count=8) as cluster:
    cluster.start_cluster()
    output_path = cluster.directory / "notifications.jsonl"
    with output_path.open("w") as output:
        cluster.spawn_process("subscriber", "subscribe", *keys, output=output)
    reordered_writes = asyncio.run(run_scenario(cluster, output_path))
    assert '"changed"' in output_path.read_text(), cluster.read_log("subscriber")
    report_result(not reordered_writes, f"{len(reordered_writes)} writes were notified after the "
                                        f"next write of their session: {reordered_writes[:3]}")
