"""A causal read needs the majority of its own shard. While a write is indeterminate, its session
still runs causal reads of other shards.

Steps: 7 nodes. 40 connections write one player each while three nodes are killed, so that some
shards lose their majority and some writes get INDETERMINATE. 10 s later, such a connection reads a
player on a healthy shard.
Expected: CAUSAL HGET succeeds, as on a new connection.
Got: TRYAGAIN for every data command on every shard, until the other shard returns. PING succeeds,
so no pool replaces the connection. For ioredis and node-redis it is the application's only one.
--control: the read uses a connection whose write succeeded.
"""

import signal
import time

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

KEYS = [f"player:{index}" for index in range(40)]

with FaultCluster(node_count=7, shard_count=14) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connections = {key: RespConnection() for key in KEYS}
    for key, connection in connections.items():
        assert connection.run_command(["APPLY", "ID", f"{{{key}}}:1", "SET", key, "coins", 1]) == [
            "OK"
        ]
    for node_id in (5, 6, 7):
        cluster.nodes[node_id].send_signal(signal.SIGSTOP)
    for key, connection in connections.items():
        connection.send_commands(["APPLY", "ID", f"{{{key}}}:2", "SET", key, "coins", 2])
    time.sleep(0.1)
    cluster.stop_nodes(5, 6, 7)
    replies = {key: connection.read_reply() for key, connection in connections.items()}
    time.sleep(10)
    available_key = next(key for key in KEYS if replies[key] == ["OK"])
    indeterminate_key = next(
        key
        for key in KEYS
        if str(replies[key]).startswith("INDETERMINATE")
        and isinstance(RespConnection().run_command(["HGET", key, "coins"]), ErrorReply)
    )
    read = ["CAUSAL", "HGET", available_key, "coins"]
    assert RespConnection().run_command(read) == b"2"
    connection = connections[available_key if IS_CONTROL else indeterminate_key]
    reply = connection.run_command(read)
    report_result(
        reply == b"2",
        f"the read of a healthy shard got {reply!r}; PING got {connection.run_command('PING')}",
    )
