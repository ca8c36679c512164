"""`tandemkv changes` fails in a healthy cluster if the reader of its output pauses.

Promise (docs/changes.md): without `--follow`, the command prints every write that was acknowledged
before its start, and waits for undecided transactions.
Steps: 20 sessions run cross-shard trades, with no fault. Start `changes --prefix player:` five
times, and read nothing of their output for 14 s.
Expected: each command prints the history and exits with 0, as in release 0.3.0.
Got: exit status 1 after the first page, with "shard N has an undecided transaction". The lock was
decided within milliseconds, but the time in which the output blocked counts as a wait for it.
--control reads the output at once.
"""

import asyncio
import subprocess

from protocol_support import IS_CONTROL
from report_support import AsyncClient, FaultCluster, Request, report_result

COMMAND_COUNT = 5


async def run_trades(session, index):
    while True:
        await session.execute_request(Request()
                                      .increment_field(f"player:{index}:buyer", "coins", -1)
                                      .increment_field(f"player:{index}:seller", "coins", 1))


async def read_history(cluster, process_name):
    process = cluster.spawn_process(process_name, "changes", "--prefix", "player:", "--since", "1h",
                                    output=subprocess.PIPE)
    await asyncio.sleep(0 if IS_CONTROL else 14)
    output, _ = await asyncio.to_thread(process.communicate)
    assert b'"changed"' in output, "the command printed no write"
    return cluster.read_log(process_name).strip() if process.returncode != 0 else None


async def run_scenario(cluster):
    async with AsyncClient(cluster.config, default_timeout=30) as client:
        tasks = [asyncio.create_task(run_trades(client.open_session(), index))
                 for index in range(20)]
        await asyncio.sleep(5)
        errors = await asyncio.gather(
            *(read_history(cluster, f"changes-{index}") for index in range(COMMAND_COUNT)))
        for task in tasks:
            assert task.cancel(), task.exception()
    return [error for error in errors if error is not None]


with FaultCluster(node_count=3, shard_count=8) as cluster:
    cluster.start_cluster()
    errors = asyncio.run(run_scenario(cluster))
    report_result(not errors, f"{len(errors)} of {COMMAND_COUNT} commands failed: {errors[:1]}")
