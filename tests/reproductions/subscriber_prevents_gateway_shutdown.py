"""On SIGTERM a gateway answers running requests, delivers those replies and exits
(docs/gateway.md). Its shutdown timeout is 5 s without progress.

Steps: a subscriber of one gateway stops reading, and 6 MB are published through another gateway.
Send SIGTERM to the first gateway, and publish two short messages per second.
Expected: the gateway exits after 5 s. Got: it runs for as long as messages are published, since
each one that it queues for the subscriber counts as progress.
--control publishes nothing after the signal.
"""

import signal
import time

from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    gateway = start_gateway(cluster)
    start_gateway(cluster, port=GATEWAY_PORT + 1)
    subscriber, publisher = RespConnection(), RespConnection(GATEWAY_PORT + 1)
    assert subscriber.run_command("SUBSCRIBE chat") == [b"subscribe", b"chat", 1]
    for _ in range(100):
        publisher.run_command(["PUBLISH", "chat", "x" * 60000])
    time.sleep(1)
    gateway.send_signal(signal.SIGTERM)
    start_time = time.monotonic()
    while gateway.poll() is None and time.monotonic() < start_time + 25:
        if not IS_CONTROL:
            publisher.run_command("PUBLISH chat hello")
        time.sleep(0.5)
    report_result(
        gateway.poll() is not None,
        f"exit_status={gateway.poll()} after {time.monotonic() - start_time:.0f} s",
    )
