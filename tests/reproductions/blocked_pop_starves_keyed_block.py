"""A keyed block fails with TRYAGAIN only because a pop is blocked on one of its keys.

Promise: CON10 (no request starves) and GAT22. Release 0.4.0 answers it at once.
Trigger: no fault, and WAL writes of 20 ms. A worker waits in BLPOP. A producer's keyed block pushes
a job, trims the queue, and counts it in a record of which a native client writes another field.
Cause: execute_guarded in src/gateway/ordered_write.cc previews the block, and commits it only if no
version of any of its records has changed. It repeats that without a lease or a fallback.
--control has no blocked pop.
"""

import multiprocessing
import time

from gateway_support import ErrorReply, RespConnection, start_gateway
from known_support import IS_CONTROL, SmallCluster, try_execute
from report_support import Client, Request, report_result, wait_until

BLOCK_COUNT = 3


def write_other_field():
    with Client(cluster.config) as client:
        while True:
            try_execute(client, Request("causal").increment_field("auction", "views", 1))


with SmallCluster(3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--timeout-ms", 10000)
    for node_id in cluster.founder_ids:
        cluster.set_faults(node_id, write_delay_us=20000)
    writer = multiprocessing.Process(target=write_other_field, daemon=True)
    writer.start()
    observer, errors = RespConnection(), []
    assert wait_until(lambda: observer.run_command("HGET auction views"), 20)
    for index in range(BLOCK_COUNT):
        worker = RespConnection()
        if not IS_CONTROL:
            worker.send_commands(f"BLPOP jobs:{index} 0")
            assert wait_until(lambda: b"blocked_clients:1\r" in observer.run_command("INFO"), 20)
        reply = RespConnection().run_pipeline(
            "MULTI", f"APPLY ID job:{index}", f"RPUSH jobs:{index} job",
            f"LTRIM jobs:{index} -1000 -1", "HINCRBY auction jobs 1", "EXEC")[-1]
        if isinstance(reply, ErrorReply):
            errors.append(reply)
        worker.close()
        time.sleep(0.2)
    writer.kill()
    report_result(not errors, f"{len(errors)} of {BLOCK_COUNT} blocks failed: {errors[:1]}")
