"""Promise: a stream has the semantics of TCP, and a node refuses clients only at its limit on
connections. Here it refuses them although it has no other client.

Trigger: processes on one other machine open clients, send a read, and end without closing them, as
after a kill, os._exit or Go's exit. They do so until they have used the limit of a node of 512 MiB.
No packet is filtered. 65 s later, 100 game servers start. With --control the processes close their
clients. --tcp keeps the exits, with datagram_clients = false.

Cause: only an ICMP error for a keepalive ends such a stream before DatagramEndpoint::idle_timeout
(an hour), and Linux by default sends one such error per second to each host. The streams count
against ConnectionLimiter's memory capacity meanwhile, and no new client displaces one.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from public_support import IS_CONTROL, EmulatedLink
from report_support import Request, count_outcomes, report_result, try_request

PROCESS_COUNT = 28
PROGRAM = """
import os, sys
from report_support import Client, Request, try_request
clients = []
while len(clients) < 250:
    clients.append(Client(sys.argv[1]))
    if try_request(clients[-1], Request("causal").get_field("player:1", "coins")) is not None:
        break
if sys.argv[2] == "close":
    for client in clients:
        client.close()
os._exit(0)
"""


def run_process(_):
    link.enter_client_namespace()
    subprocess.run(
        [sys.executable, "-c", PROGRAM, cluster.config, "close" if IS_CONTROL else "exit"],
        check=True,
        timeout=60,
    )


link = EmulatedLink(node_count=1)
with link.make_cluster(node_count=1, shard_count=1) as cluster, ExitStack() as stack:
    cluster.start_cluster()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(run_process, range(PROCESS_COUNT)))
    time.sleep(65)
    stream_count = cluster.fetch_metric(1, "datagram_streams")
    clients = [stack.enter_context(link.open_client(cluster)) for _ in range(100)]
    with ThreadPoolExecutor(len(clients)) as pool:
        outcomes = count_outcomes(
            pool.map(
                lambda client: try_request(client, Request().get_field("player:1", "coins")),
                clients,
            )
        )
    report_result(
        outcomes == {"ok": len(clients)},
        f"new clients: {outcomes}; streams of ended processes: {stream_count:.0f}; "
        f"is_healthy={cluster.is_healthy()}",
    )
