"""A repeat of a command with an idempotency key gets the first reply, on any gateway.

Steps: a worker sends `APPLY ID key BLPOP jobs 0`, and its connection is cut off without a close.
Another worker blocks on the list. The first repeats its command on a new connection. One job is
pushed, which the first send pops.
Expected: the repeat gets that job. Got: it stays blocked until the other worker has got a job of
its own, so the popped job reaches no worker while the list is idle.

--control has no other worker.
"""

import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    first_send, other_worker, repeat = (RespConnection(timeout_seconds=10) for _ in range(3))
    for connection, key in ((first_send, "pop:1"), (other_worker, "pop:2"), (repeat, "pop:1")):
        if connection is not other_worker or not IS_CONTROL:
            connection.send_commands(f"APPLY ID {key} BLPOP jobs 0")
            time.sleep(0.5)
    assert RespConnection().run_command("RPUSH jobs payout") == 1
    first_reply = first_send.read_reply()
    assert first_reply == [b"jobs", b"payout"], first_reply
    try:
        reply = repeat.read_reply()
    except TimeoutError:
        reply = "no reply within 10 s"
    report_result(reply == first_reply, f"the repeat got {reply}")
