"""Keyed blocks beside a blocked pop get TRYAGAIN while another client writes one of their records.

Promise: CON10 (no request starves). Release 0.4.0 answers all of them.
Trigger: no fault, and WAL writes of 3 ms. Workers wait in BLPOP. Each producer's keyed block pushes
a job, trims the queue, and counts it in a record of which a native client writes another field.
Cause: run_ordered_write (src/gateway/ordered_write.cc) keeps the turn of the queue's key during
three failed previews and commits of each block, so the blocks behind it time out.
--control omits the native client.
"""

import collections
import contextlib
import multiprocessing
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from gateway_support import ErrorReply, RespConnection, start_gateway
from known_support import IS_CONTROL, SmallCluster, try_execute
from report_support import Client, Request, report_result

PRODUCER_COUNT = 150
WORKER_COUNT = 4
BLOCK_COUNT = 3


def write_other_field():
    with Client(cluster.config) as client:
        while True:
            try_execute(client, Request("causal").increment_field("auction", "views", 1))
            time.sleep(0.0005)


def pop_jobs():
    connection = RespConnection()
    with contextlib.suppress(OSError):
        while True:
            connection.run_command("BLPOP jobs 0")


def push_job(_):
    reply = RespConnection().run_pipeline(
        "MULTI", f"APPLY ID {uuid.uuid4()}", "RPUSH jobs job", "LTRIM jobs -1000 -1",
        "HINCRBY auction jobs 1", "EXEC")[-1]
    return reply.get_prefix() if isinstance(reply, ErrorReply) else "ok"


with SmallCluster(3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    for node_id in cluster.founder_ids:
        cluster.set_faults(node_id, write_delay_us=3000)
    writer = multiprocessing.Process(target=write_other_field, daemon=True)
    if not IS_CONTROL:
        writer.start()
    for _ in range(WORKER_COUNT):
        threading.Thread(target=pop_jobs, daemon=True).start()
    time.sleep(1)
    start_time = time.monotonic()
    with ThreadPoolExecutor(PRODUCER_COUNT) as pool:
        counts = collections.Counter(pool.map(push_job, range(BLOCK_COUNT * PRODUCER_COUNT)))
    if not IS_CONTROL:
        writer.kill()
    report_result(set(counts) == {"ok"}, f"{dict(counts)} in {time.monotonic() - start_time:.1f} s")
