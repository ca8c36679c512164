"""docs/gateway.md (Differences from Redis): a client that writes a whole pipeline before reading,
as redis-py does, is served if its replies stay below 64 MiB.

Steps: a gateway with default settings. 16 workers each send one pipeline that reads 36 saves of 1
MiB (36 MiB of replies) and writes 48 others, and then read the replies.
Expected: every pipeline finishes.
Got: several never finish, also long after all other connections are closed and the gateway is idle.
Once a connection's replies have moved to a file, it is not read until the client reads, and the
client is still writing.
--control: the same pipelines, one at a time.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

WORKER_COUNT = 16
STALL_SECONDS = 30
VALUE = os.urandom(1 << 20)


def run_worker(worker_index):
    """Returns False if no byte could be sent for STALL_SECONDS."""
    connection = RespConnection(timeout_seconds=STALL_SECONDS)
    commands = [["GET", f"save:{index}"] for index in range(36)] + [
        ["SET", f"copy:{worker_index}", VALUE]
    ] * 48
    try:
        for command in commands:
            connection.send_commands(command)
        for _ in commands:
            connection.read_reply()
        return True
    except TimeoutError:
        return False
    finally:
        connection.close()


with FaultCluster(node_count=1, shard_count=4, memory_bytes=None) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--timeout-ms", 10000)
    connection = RespConnection()
    assert all(
        connection.run_command(["SET", f"save:{index}", VALUE]) == "OK" for index in range(36)
    )
    with ThreadPoolExecutor(1 if IS_CONTROL else WORKER_COUNT) as pool:
        results = list(pool.map(run_worker, range(WORKER_COUNT)))
    report_result(
        all(results),
        (
            f"{results.count(False)} of {WORKER_COUNT} pipelines made no progress for "
            f"{STALL_SECONDS} s"
        ),
    )
