"""A later LPOP takes the item of a pop that is blocked on the same gateway.

Promise: docs/gateway.md says that blocked pops are served "before any later command of its own can
remove the item".
Trigger: no fault. Both consumers use one gateway. The item comes from another gateway, or on the
same one from a blocked BRPOPLPUSH or from a script with an undeclared key.
Cause: the removal yields by a read that precedes it (src/gateway/waiting_pops.cc), and such a
push can commit between that read and the removal.
--control sends plain pushes to the consumers' gateway.
"""

import select
import threading
import time

from gateway_support import GATEWAY_PORT, RespConnection, start_gateway
from known_support import IS_CONTROL, SmallCluster
from report_support import report_result

ROUND_COUNT = 300
SOURCES = ["same gateway"] if IS_CONTROL else ["other gateway", "blocked move", "script"]


def poll_queue(key, stop_event, polled_items):
    connection = RespConnection()
    while not stop_event.is_set():
        if isinstance(item := connection.run_command(["LPOP", key]), bytes):
            polled_items.append(item)
    connection.close()


with SmallCluster(3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_gateway(cluster, port=GATEWAY_PORT + 1)
    producer, remote_producer, mover = (
        RespConnection(),
        RespConnection(GATEWAY_PORT + 1),
        RespConnection(),
    )
    overtaken_counts = dict.fromkeys(SOURCES, 0)
    for round_index in range(ROUND_COUNT):
        key, stop_event, polled_items = f"jobs:{round_index}", threading.Event(), []
        source, worker = SOURCES[round_index % len(SOURCES)], RespConnection()
        worker.send_commands(["BLPOP", key, 0])
        deadline = time.monotonic() + 10
        while b"blocked_clients:1\r" not in producer.run_command("INFO"):
            assert time.monotonic() < deadline, "INFO does not count one blocked client"
        if source == "blocked move":
            mover.send_commands(["BRPOPLPUSH", f"{key}:new", key, 0])
        poller = threading.Thread(target=poll_queue, args=(key, stop_event, polled_items))
        poller.start()
        time.sleep(0.03)
        if source == "blocked move":
            producer.run_command(["RPUSH", f"{key}:new", "job"])
            assert mover.read_reply() == b"job"
        elif source == "script":
            assert (
                producer.run_command(["EVAL", "return redis.call('RPUSH', ARGV[1], 'job')", 0, key])
                == 1
            )
        else:
            assert (producer if IS_CONTROL else remote_producer).run_command(
                ["RPUSH", key, "job"]
            ) == 1
        while not polled_items and not select.select([worker.socket], [], [], 0.01)[0]:
            assert time.monotonic() < deadline, "no consumer got the item"
        stop_event.set()
        poller.join()
        overtaken_counts[source] += len(polled_items)
        if polled_items:
            producer.run_command(["RPUSH", key, "second job"])
        worker.read_reply()
        worker.close()
    report_result(
        not any(overtaken_counts.values()),
        f"rounds of {ROUND_COUNT} in which LPOP overtook the blocked pop: {overtaken_counts}",
    )
