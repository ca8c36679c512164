"""A blocked pop gets an element as soon as its key has one, as in Redis (docs/gateway.md).

Steps: one client blocks in `BLPOP jobs 0`, and then another in `BZPOPMIN jobs 6`. A third sends
`ZADD jobs 1 job`.
Expected: BZPOPMIN returns the member at once.
Got: it waits until its timeout, and without a timeout, for as long as the BLPOP.

--control leaves out the BLPOP.
"""

import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    list_worker, sorted_set_worker, producer = RespConnection(), RespConnection(), RespConnection()
    assert producer.run_command("EXISTS jobs") == 0
    if not IS_CONTROL:
        list_worker.send_commands("BLPOP jobs 0")
    time.sleep(0.5)
    sorted_set_worker.send_commands("BZPOPMIN jobs 6")
    time.sleep(0.5)
    assert producer.run_command("ZADD jobs 1 job") == 1
    start_time = time.monotonic()
    reply = sorted_set_worker.read_reply()
    delay_seconds = time.monotonic() - start_time
    report_result(reply == [b"jobs", b"job", b"1"] and delay_seconds < 3,
                  f"BZPOPMIN returned {reply} {delay_seconds:.2f} s after the ZADD")
