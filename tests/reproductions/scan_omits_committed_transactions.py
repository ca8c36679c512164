"""`scan` omits the keys of committed transactions whose participants still hold their locks.

Promise: `scan` prints all committed, unexpired keys with the prefix.
Steps: a client process runs cross-shard transactions in 200 sessions. Each increments the counter
of its session (the decider) to N and creates the key item:SESSION:N. Kill the client. Read the
counters strongly, which shows which transactions have committed. Then run `scan item:`. Repeat for
up to 5 rounds.
Expected: the scan lists the item of every transaction that had committed before it started, or it
fails.
Got: exit status 0, without the keys that are still under a lock. A strong read finds each of them.
--control: the client completes its transactions and closes, instead of being killed.
"""

import asyncio
import subprocess
import sys
import time

from report_support import AsyncClient, Client, FaultCluster, Request, report_result, try_request

SESSION_COUNT = 200
is_control = "--control" in sys.argv


async def run_writer(config_path, round_index, duration_seconds):
    async def run_session(session_index):
        session, counter_key = client.open_session(), f"counter:{round_index}:{session_index}"
        number = 0
        while time.monotonic() < deadline:
            number += 1
            await session.execute_request(
                Request(decider=counter_key)
                .increment_field(counter_key, "count", 1)
                .set_field(f"item:{round_index}:{session_index}:{number}", "owner", session_index)
            )

    async with AsyncClient(config_path) as client:
        deadline = time.monotonic() + duration_seconds
        print("started", flush=True)
        await asyncio.gather(*map(run_session, range(SESSION_COUNT)))
        await asyncio.sleep(0.5)


if "--writer" in sys.argv:
    asyncio.run(run_writer(sys.argv[2], int(sys.argv[3]), float(sys.argv[4])))
    sys.exit(0)

with FaultCluster(node_count=3, shard_count=8) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        session = client.open_session()
        for round_index in range(5):
            writer = subprocess.Popen(
                [
                    sys.executable,
                    __file__,
                    "--writer",
                    cluster.config,
                    str(round_index),
                    "0.5" if is_control else "30",
                ],
                stdout=subprocess.PIPE,
            )
            cluster.child_processes.append(writer)
            assert writer.stdout.readline() == b"started\n"
            if not is_control:
                time.sleep(0.5)
                writer.kill()
            writer.wait(timeout=30)
            request = Request()
            for session_index in range(SESSION_COUNT):
                request.get_field(f"counter:{round_index}:{session_index}", "count")
            committed_keys = {
                f"item:{round_index}:{session_index}:{number + 1}"
                for session_index, result in enumerate(session.execute_request(request).results)
                for number in range(result.get_integer() or 0)
            }
            scan = cluster.run_command("scan", f"item:{round_index}:")
            assert committed_keys, "no transaction has committed"
            omitted_keys = (
                sorted(committed_keys - set(scan.stdout.split())) if scan.returncode == 0 else []
            )
            if omitted_keys:
                assert all(
                    isinstance(try_request(client, Request().get_field(key, "owner")), bytes)
                    for key in omitted_keys
                ), "a strong read does not find an omitted key"
                report_result(
                    False,
                    (
                        f"round {round_index}: scan omits {len(omitted_keys)} of"
                        f" {len(committed_keys)} committed keys, such as {omitted_keys[0]}; strong"
                        " reads find all of them"
                    ),
                )
    report_result(True, "no successful scan of 5 omits a committed key")
