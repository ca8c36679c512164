"""Lists are the same as in Redis, where a blocked pop ends with its connection. No acknowledged
write is lost.

Steps: a client that shares one connection among its tasks sends `BLPOP jobs 0` on an empty list,
and 300 more commands behind it. It closes the connection. Three seconds later, another client
pushes three jobs. Redis runs the same commands.
Expected: the list has the three jobs. Got: the closed connection pops one, or all of them if its
later commands are BLPOP too.

--control sends 100 more commands.
"""

import time

from gateway_support import (
    GATEWAY_PORT, IS_CONTROL, REDIS_PORT, RespConnection, start_gateway, start_redis,
)
from report_support import FaultCluster, report_result

COMMAND_COUNT = 100 if IS_CONTROL else 300


def count_remaining_jobs(port, later_command):
    worker, producer = RespConnection(port), RespConnection(port)
    producer.run_command("DEL jobs")
    worker.send_commands("BLPOP jobs 0", *[later_command] * COMMAND_COUNT)
    time.sleep(0.5)
    worker.close()
    time.sleep(3)
    assert producer.run_command("RPUSH jobs a b c") == 3
    time.sleep(1)
    return producer.run_command("LLEN jobs")


with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_redis(cluster)
    assert count_remaining_jobs(REDIS_PORT, "BLPOP jobs 0") == 3
    counts = [count_remaining_jobs(GATEWAY_PORT, later) for later in ("GET page", "BLPOP jobs 0")]
    report_result(counts == [3, 3], f"of 3 jobs, {counts[0]} and {counts[1]} remained")
