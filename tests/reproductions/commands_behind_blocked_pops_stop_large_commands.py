"""Lists work as in Redis (docs/redis-migration.md), where a blocked client delays no other.

Steps: 30 connections of a gateway with 512 MiB each send `BLPOP jobs 0` and then a SET of 1 MiB,
as a library does that shares one connection. Another connection pushes a job of 1 MiB.
Expected: the push is answered. Got: the gateway never reads it, nor any other command of that size,
until a pop ends. The pops wait for that push.

--control sends each SET before its BLPOP.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

VALUE = b"x" * (1 << 20)
TIMEOUT_SECONDS = 30


def send_commands(connection):
    commands = ["BLPOP jobs 0", ["SET", "result", VALUE]]
    try:
        connection.send_commands(*(reversed(commands) if IS_CONTROL else commands))
    except TimeoutError:
        pass  # The gateway may stop reading this connection.


with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--timeout-ms", 20000)
    consumers = [RespConnection(timeout_seconds=5) for _ in range(30)]
    with ThreadPoolExecutor(len(consumers)) as pool:
        list(pool.map(send_commands, consumers))
    time.sleep(2)
    try:
        producer = RespConnection(timeout_seconds=TIMEOUT_SECONDS)
        reply = producer.run_command(["RPUSH", "jobs", VALUE])
    except TimeoutError:
        reply = f"no reply within {TIMEOUT_SECONDS} s"
    report_result(reply == 1, f"the push got: {reply}")
