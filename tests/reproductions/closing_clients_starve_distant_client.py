"""Without any fault, short-lived clients make the writes of a client with a round trip of 100 ms
fail.

Promises: the policies of docs/flow-control.md, which include this expiry, never cost an answer, and
an outcome stays Indeterminate only after `client_expiry` (docs/client-api.md).

Steps, on 3 nodes with memory_bytes=512MiB and 512 shards:
1. 50 clients write to each shard and stay connected. That fills more than a quarter of the client
tables.
2. Short-lived clients near the cluster each connect, write once to one shard, and close, as scripts
or commands do.
3. A new client with 50 ms of latency in each direction sends 10 writes to that shard, with the
default timeout of 2 s.

Expected: all 10 succeed. Got: most time out, and some stay Indeterminate, also in on_resolved. Each
closed client is expired at the next tick and raises the shard's floor to the present, so each new
id of the distant client arrives expired. With the default memory: --memory-bytes 4GiB
--connected-clients 500.
--control: the short-lived clients write to another shard.
"""

import asyncio
import threading
import time

from report_support import (
    BASE_PORT,
    AsyncClient,
    Client,
    Request,
    TandemKVError,
    count_outcomes,
    report_result,
    try_request,
)
from time_support import IS_CONTROL, ClockCluster, get_option, try_execute

SHARD_COUNT = 512
CONNECTED_CLIENT_COUNT = get_option("--connected-clients", 50)
LATENCY_SECONDS = get_option("--latency-ms", 50) / 1000
PROXY_PORT_OFFSET = 50
WRITE_COUNT = 10


async def forward_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    while data := await reader.read(65536):
        loop.call_later(LATENCY_SECONDS, writer.write, data)
    loop.call_later(LATENCY_SECONDS, writer.close)


async def start_proxy(node_id):
    async def handle_connection(client_reader, client_writer):
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", BASE_PORT + node_id)
        await asyncio.gather(
            forward_bytes(client_reader, node_writer),
            forward_bytes(node_reader, client_writer),
            return_exceptions=True,
        )

    return await asyncio.start_server(
        handle_connection, "127.0.0.1", BASE_PORT + PROXY_PORT_OFFSET + node_id
    )


async def write_all_shards(client):
    async def write_keys(first_index):
        session = client.open_session()
        for index in range(first_index, 1500, 50):
            await session.execute_request(
                Request()
                .set_field(f"zone:{index}", "state", "x" * 230)
                .get_field(f"zone:{index}", "state")
            )

    await asyncio.gather(*map(write_keys, range(50)), return_exceptions=True)


def run_short_lived_clients(config, stop_event, outcomes):
    while not stop_event.wait(0.005):
        with Client(config) as client:
            key = "{guild:2}:log" if IS_CONTROL else "{guild:1}:log"
            outcomes.append(try_request(client, Request().increment_field(key, "visit_count", 1)))


def run_distant_client(config):
    resolutions = []
    with Client(config, on_resolved=lambda _, outcome: resolutions.append(outcome)) as client:
        session = client.open_session()
        session.execute_request(Request().get_field("{guild:1}:bank", "coins"))
        replies = [
            try_execute(session, Request().increment_field("{guild:1}:bank", "coins", 1))
            for _ in range(WRITE_COUNT)
        ]
        time.sleep(1)
    return replies, resolutions


async def run_scenario(cluster):
    proxies = [await start_proxy(node_id) for node_id in cluster.founder_ids]
    proxy_config, text = cluster.directory / "proxy.toml", cluster.config.read_text()
    for node_id, address in cluster.addresses.items():
        text = text.replace(address, f"127.0.0.1:{BASE_PORT + PROXY_PORT_OFFSET + node_id}")
    proxy_config.write_text(text)
    clients = [
        AsyncClient(cluster.config, default_timeout=10, use_witnesses=False)
        for _ in range(CONNECTED_CLIENT_COUNT)
    ]
    for client in clients:
        await write_all_shards(client)
    stop_event, short_lived_outcomes, start_time = threading.Event(), [], time.monotonic()
    writers = asyncio.gather(
        *(
            asyncio.to_thread(
                run_short_lived_clients, cluster.config, stop_event, short_lived_outcomes
            )
            for _ in range(2)
        )
    )
    try:
        await asyncio.sleep(1)
        replies, resolutions = await asyncio.to_thread(run_distant_client, proxy_config)
    finally:
        stop_event.set()
        await writers
    rate = len(short_lived_outcomes) / (time.monotonic() - start_time)
    for item in clients + proxies:
        item.close()
    await asyncio.sleep(0.5)  # The proxied connections end.
    return replies, resolutions, rate


with ClockCluster(
    3, 3, SHARD_COUNT, memory_bytes=get_option("--memory-bytes", "512MiB")
) as cluster:
    cluster.start_cluster()
    replies, resolutions, rate = asyncio.run(run_scenario(cluster))
    report_result(
        not any(isinstance(reply, TandemKVError) for reply in replies),
        (
            f"replies={count_outcomes(replies)} on_resolved={count_outcomes(resolutions)} "
            f"short_lived_clients_per_second={rate:.0f} is_healthy={cluster.is_healthy()}"
        ),
    )
