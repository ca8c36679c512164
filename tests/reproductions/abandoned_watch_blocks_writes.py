"""A client recovers by itself from a failed write, also if it has abandoned a WATCH.

Steps: a connection sends WATCH and never EXEC or UNWATCH. One of its writes fails while the node is
paused. It then repeats a write for 5 s, and reconnects if the gateway closes it.
Expected: the write succeeds. Got: ABORTED each time, since the connection stays open for its EXEC.
--control sends UNWATCH before the failed write.
"""

import signal

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result, wait_until


def try_write():
    try:
        replies.append(connections[-1].run_command("SET reward 1"))
    except ConnectionError as error:
        replies.append(error)
        connections.append(RespConnection())
    return replies[-1] == "OK"


with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connections, replies = [RespConnection()], []
    assert connections[0].run_pipeline("WATCH player", "UNWATCH" if IS_CONTROL else "PING") in (
        ["OK", "OK"], ["OK", "PONG"])
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    reply = connections[0].run_command("SET coins 1")
    cluster.nodes[1].send_signal(signal.SIGCONT)
    assert isinstance(reply, ErrorReply), reply
    report_result(wait_until(try_write, 5), f"attempt {len(replies)} got {replies[-1]!r}")
