"""A burst of TLS connections exceeds what a node's event loop can accept within its timeout.

A handshake takes milliseconds on the loop, and a node closes a connection that has not completed
one after 10 s (journal/network/tls.md). Clients reconnect, but their requests wait meanwhile.
Steps: open 2,000 TLS connections at once to a node that runs for a quarter of the time.
Expected: every handshake completes. Got: the node closes some connections.
--control: 100 connections.
"""

import asyncio
import resource
import signal
import ssl
import subprocess

from report_support import BASE_PORT, BINARY, FaultCluster, report_result
from time_support import IS_CONTROL

CONNECTION_COUNT = 100 if IS_CONTROL else 2000


async def limit_cpu_time(node):
    while True:
        node.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.06)
        node.send_signal(signal.SIGCONT)
        await asyncio.sleep(0.02)


async def count_failures(node, context):
    limiter = asyncio.create_task(limit_cpu_time(node))
    outcomes = await asyncio.gather(
        *(asyncio.open_connection("127.0.0.1", BASE_PORT + 1, ssl=context)
          for _ in range(CONNECTION_COUNT)), return_exceptions=True)
    limiter.cancel()
    return sum(isinstance(outcome, OSError) for outcome in outcomes)


file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
with FaultCluster(1, 1, 'credentials_directory = "credentials"', memory_bytes=None) as cluster:
    credentials = cluster.directory / "credentials"
    subprocess.run([BINARY, "credentials", "create", "--output-directory", credentials], check=True)
    cluster.start_nodes(1)
    cluster.require_command("cluster", "create")
    context = ssl.create_default_context(cafile=credentials / "client/ca.crt")
    context.check_hostname = False
    context.load_cert_chain(credentials / "client/tls.crt", credentials / "client/tls.key")
    failure_count = asyncio.run(count_failures(cluster.nodes[1], context))
    report_result(failure_count == 0, f"{failure_count} of {CONNECTION_COUNT} handshakes failed")
