"""With many clients, a shard expires a client after seconds, and a failover then leaves its write
unknown for ever.

Promise (docs/client-api.md): on_resolved gets the write's own reply, or Unavailable. "The outcome
stays Indeterminate only if the shard has expired the client (client_expiry)", which is 10 minutes
here.

Steps, on 3 nodes with memory_bytes=512MiB and 512 shards:
1. A client writes to 30 records. 200 other clients write once to each shard, and stay connected.
2. At least 50 s after the first client's writes a machine stops silently, and the first client
increments each record, with a timeout of 10 s.

Expected: each increment succeeds after the election, or is refused, or on_resolved reports its
outcome.
Got: for that node's shards, Indeterminate at the election, also in on_resolved, although the
client's last write was under a minute ago. The client keeps its id for client_expiry/4, while the
shard has shortened its period to client_expiry/256.
--control: 2 other clients instead of 200.
"""

import asyncio
import signal
import time

from report_support import AsyncClient, Request, report_result
from time_support import IS_CONTROL, ClockCluster
from tandemkv import IndeterminateError

SHARD_COUNT = 512
CLIENT_COUNT = 2 if IS_CONTROL else 200
KEYS = [f"player:{index}" for index in range(30)]


async def write_all_shards(client):
    """2,000 keys reach nearly all shards. The shard keeps the result of each client's last
    write."""

    async def write_keys(first_index):
        session = client.open_session()
        for index in range(first_index, 2000, 50):
            await session.execute_request(
                Request()
                .set_field(f"zone:{index}", "state", "x" * 230)
                .get_field(f"zone:{index}", "state")
            )

    await asyncio.gather(*map(write_keys, range(50)), return_exceptions=True)


async def run_scenario(cluster):
    resolutions = []
    async with AsyncClient(
        cluster.config,
        default_timeout=10,
        on_resolved=lambda _, outcome: resolutions.append(outcome),
    ) as idle_client:
        sessions = {key: idle_client.open_session() for key in KEYS}
        for key in KEYS:
            await sessions[key].execute_request(Request().set_field(key, "coins", 100))
        write_time = time.monotonic()
        clients = [
            AsyncClient(cluster.config, default_timeout=10, use_witnesses=False)
            for _ in range(CLIENT_COUNT)
        ]
        for client in clients:
            await write_all_shards(client)
        await asyncio.sleep(max(10, write_time + 50 - time.monotonic()))
        cluster.signal_nodes(signal.SIGSTOP, 1)
        idle_seconds = time.monotonic() - write_time
        replies = await asyncio.gather(
            *(
                sessions[key].execute_request(Request().increment_field(key, "coins", -30))
                for key in KEYS
            ),
            return_exceptions=True,
        )
        await asyncio.sleep(5)
        for client in clients:
            client.close()
    indeterminate_count = sum(isinstance(reply, IndeterminateError) for reply in replies)
    known_count = sum(not isinstance(outcome, IndeterminateError) for outcome in resolutions)
    return (
        indeterminate_count - known_count,
        idle_seconds,
        {str(outcome)[-45:] for outcome in resolutions},
    )


with ClockCluster(3, 3, SHARD_COUNT, memory_bytes="512MiB") as cluster:
    cluster.start_cluster()
    unknown_count, idle_seconds, messages = asyncio.run(run_scenario(cluster))
    report_result(
        unknown_count == 0,
        (
            f"unknown_outcome_count={unknown_count} write_count={len(KEYS)} "
            f"idle_seconds={idle_seconds:.0f} client_expiry_seconds=600 on_resolved={messages}"
        ),
    )
