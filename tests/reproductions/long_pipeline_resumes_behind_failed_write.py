"""After a write fails with TRYAGAIN or INDETERMINATE, the commands pipelined behind it get ABORTED,
and nothing that the client sent before it could read that error takes effect.

Steps: a client reaches the gateway over a link of 100 kB/s. It sends one pipeline of 400 numbered
HSET commands (420 kB) with one send call, which returns before the first reply exists. The link is
never silent. The node is paused until the first command has failed, as in a short outage.
Expected: the first command fails and no later one takes effect.
Got: the first fails, about 250 get ABORTED, and the rest succeed, so the stored sequence has a gap.
--control: the same with an unlimited link.
"""

import collections
import signal
import socket
import threading
import time

from gateway_support import GATEWAY_PORT, IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import BASE_PORT, FaultCluster, report_result

COMMAND_COUNT = 400
LINK_BYTES_PER_SECOND = 100_000
PROXY_PORT = BASE_PORT + 70


def forward_bytes(source, destination, bytes_per_second):
    while chunk := source.recv(2000):
        destination.sendall(chunk)
        time.sleep(len(chunk) / bytes_per_second)


def open_limited_connection(bytes_per_second):
    listener = socket.create_server(("127.0.0.1", PROXY_PORT))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    connection = RespConnection(PROXY_PORT)
    client_side, gateway_side = listener.accept()[0], socket.create_connection(
        ("127.0.0.1", GATEWAY_PORT)
    )
    gateway_side.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for arguments in (
        (client_side, gateway_side, bytes_per_second),
        (gateway_side, client_side, float("inf")),
    ):
        threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()
    return connection


with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = open_limited_connection(float("inf") if IS_CONTROL else LINK_BYTES_PER_SECOND)
    assert connection.run_command("HSET warmup field 1") == 1
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    connection.send_commands(
        *(["HSET", "quest", f"step:{index}", "x" * 1000] for index in range(COMMAND_COUNT))
    )
    send_seconds = time.monotonic() - start_time
    replies = [connection.read_reply()]
    error_seconds = time.monotonic() - start_time
    cluster.nodes[1].send_signal(signal.SIGCONT)
    assert isinstance(replies[0], ErrorReply) and send_seconds < 1 < error_seconds, (
        replies,
        send_seconds,
    )
    replies += [connection.read_reply() for _ in range(COMMAND_COUNT - 1)]
    time.sleep(2)
    stored_indexes = sorted(int(name[5:]) for name in RespConnection().run_command("HKEYS quest"))
    counts = collections.Counter(
        reply.get_prefix() if isinstance(reply, ErrorReply) else "OK" for reply in replies
    )
    report_result(
        counts["OK"] == 0 and stored_indexes == list(range(len(stored_indexes))),
        (
            f"sent within {send_seconds:.3f} s, first error after {error_seconds:.2f} s; replies"
            f" {dict(counts)}; {len(stored_indexes)} steps stored: {stored_indexes[:3]} ..."
            f" {stored_indexes[-1:]}"
        ),
    )
