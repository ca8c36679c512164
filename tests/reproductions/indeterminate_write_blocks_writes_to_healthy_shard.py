"""A gateway connection with an unresolved INDETERMINATE write accepts no write to a healthy shard.

Steps: 7 nodes. 40 connections write one player each while three nodes are killed, so that some
shards lose their majority and some writes get INDETERMINATE. For 10 s, such a connection then
repeats a write to a healthy shard. Like a client library, it reconnects if the gateway closes it.
Expected: the write succeeds, as on a new connection.
Got: it is not executed until the other shard returns. The connection stays open, so no pool
replaces it.
--control: the write uses a connection whose write succeeded.
"""

import signal
import time

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result, wait_until

KEYS = [f"player:{index}" for index in range(40)]


def make_write(key, coins):
    return ["APPLY", "ID", f"{{{key}}}:{coins}", "SET", key, "coins", coins]


def try_write(connection_key, command):
    try:
        retry_replies.append(connections[connection_key].run_command(command))
    except ConnectionError as error:
        retry_replies.append(error)
        connections[connection_key] = RespConnection()
    return retry_replies[-1] == ["OK"]


with FaultCluster(node_count=7, shard_count=14) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connections = {key: RespConnection() for key in KEYS}
    for key, connection in connections.items():
        assert connection.run_command(make_write(key, 1)) == ["OK"]
    for node_id in (5, 6, 7):
        cluster.nodes[node_id].send_signal(signal.SIGSTOP)
    for key, connection in connections.items():
        connection.send_commands(make_write(key, 2))
    time.sleep(0.1)
    cluster.stop_nodes(5, 6, 7)
    replies = {key: connection.read_reply() for key, connection in connections.items()}
    available_key = next(key for key in KEYS if replies[key] == ["OK"])
    indeterminate_key = next(
        key
        for key in KEYS
        if str(replies[key]).startswith("INDETERMINATE")
        and isinstance(RespConnection().run_command(["HGET", key, "coins"]), ErrorReply)
    )
    assert RespConnection().run_command(make_write(available_key, 3)) == ["OK"]
    connection_key, retry_replies = available_key if IS_CONTROL else indeterminate_key, []
    is_written = wait_until(lambda: try_write(connection_key, make_write(available_key, 4)), 10)
    report_result(
        is_written, f"attempt {len(retry_replies)} on a healthy shard got {retry_replies[-1]!r}"
    )
