"""3,000 connections from one address, as behind a proxy, each send `INCR requests` once a second.

The gateway is restarted with SIGTERM. A connection is reopened about 1 s after an error or a
timeout of 2 s. Correct: from 40 s to 60 s after the restart, 95% of the commands succeed, also
those of an unrelated host.
"""

import asyncio
import collections
import random
import resource
import socket
import time

from report_support import BASE_PORT, FaultCluster, enter_network_namespace, report_result

CONNECTION_COUNT = 3000
GATEWAY_PORT = BASE_PORT + 50


def encode_command(*words):
    return (
        f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
    ).encode()


async def run_connection(counts):
    await asyncio.sleep(random.uniform(0, 15))
    writer = None
    while True:
        try:
            async with asyncio.timeout(2):
                if writer is None:
                    reader, writer = await asyncio.open_connection("127.0.0.1", GATEWAY_PORT)
                    writer.write(encode_command("CLIENT", "SETINFO", "LIB-NAME", "redis-py"))
                    await reader.readuntil()
                writer.write(encode_command("INCR", "requests"))
                reply = await reader.readuntil()
            counts["ok" if reply.startswith(b":") else reply.split()[0][1:].decode()] += 1
        except (OSError, EOFError) as error:
            counts[type(error).__name__] += 1
            if writer is not None:
                writer.close()
            writer = None
        await asyncio.sleep(random.uniform(0.5, 1.5))


def probe_from_unrelated_host(duration_seconds):
    """Runs on its own thread, so that its timeouts do not depend on the load of this script's event
    loop."""
    counts = collections.Counter()
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        try:
            with socket.create_connection(
                ("127.0.0.1", GATEWAY_PORT), 2, ("127.0.0.2", 0)
            ) as connection:
                connection.sendall(encode_command("INCR", f"steps:{random.random()}"))
                counts["ok" if connection.recv(4096).startswith(b":") else "error"] += 1
        except OSError as error:
            counts[type(error).__name__] += 1
        time.sleep(0.1)
    return dict(counts)


async def sample_outcomes(counts, duration_seconds):
    counts.clear()
    unrelated_counts = await asyncio.to_thread(probe_from_unrelated_host, duration_seconds)
    return dict(counts), unrelated_counts


def is_serving(samples):
    return all(sample.get("ok", 0) >= 0.95 * max(sum(sample.values()), 1) for sample in samples)


async def run_scenario(cluster):
    gateway = cluster.spawn_process("gateway", "gateway", "--port", GATEWAY_PORT, "--at-least-once")
    await asyncio.sleep(1)
    counts = collections.Counter()
    tasks = [asyncio.create_task(run_connection(counts)) for _ in range(CONNECTION_COUNT)]
    await asyncio.sleep(20)
    before = await sample_outcomes(counts, 5)
    assert is_serving(before), before
    gateway.terminate()
    await asyncio.to_thread(gateway.wait)
    cluster.spawn_process("gateway", "gateway", "--port", GATEWAY_PORT, "--at-least-once")
    await asyncio.sleep(40)
    assert not any(task.done() for task in tasks)
    return before, await sample_outcomes(counts, 20)


enter_network_namespace()  # The reconnects would otherwise use up the machine's ephemeral ports.
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with FaultCluster(is_on_tmpfs=True, memory_bytes=None) as cluster:
    cluster.start_cluster()
    before, after = asyncio.run(run_scenario(cluster))
    report_result(
        is_serving(after),
        f"after_restart={after[0]} unrelated_host={after[1]} before_restart={before[0]}",
    )
