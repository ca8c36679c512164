"""The gateway runs a pipelined command twice after a false refusal, and reports its neighbor as not
applied.

Promise: after ERR the command was not applied; each command that arrives runs once.
Steps: one node behind a proxy. The pipeline `CAUSAL HINCRBY player experience 1`, `CAUSAL HINCRBY
player coins -30` is merged into one request and applied. The proxy drops the reply. The operator
sets strong_only_fields=["coins"], and the gateway's connection to the node is reset.
Expected: experience is at most 1, and coins is unchanged if its reply is ERR.
Got: the retry is refused with InvalidArgument, so the gateway splits the request and sends both
commands again: experience is 2, and coins is -30 although its reply is ERR.
--control sets strong_only_fields=["gems"].
"""

import socket
import subprocess
import threading
import time

from report_support import BASE_PORT, BINARY, Client, Request, report_result, try_request
from review_support import IS_CONTROL, ReviewCluster

GATEWAY_PORT, PROXY_PORT = BASE_PORT + 50, BASE_PORT + 60
has_seen_write, is_reset_due = threading.Event(), threading.Event()


def forward_connection(gateway_socket):
    node_socket = socket.create_connection(("127.0.0.1", BASE_PORT + 1))
    drops_replies = threading.Event()

    def forward_replies():
        while data := node_socket.recv(65536):
            if not drops_replies.is_set():
                gateway_socket.sendall(data)

    threading.Thread(target=forward_replies, daemon=True).start()
    while not drops_replies.is_set() and (data := gateway_socket.recv(65536)):
        if b"experience" in data and not has_seen_write.is_set():
            drops_replies.set()
            has_seen_write.set()
        node_socket.sendall(data)
    is_reset_due.wait()
    gateway_socket.shutdown(socket.SHUT_RDWR)


def accept_connections(listener):
    while True:
        gateway_socket, _ = listener.accept()
        if has_seen_write.is_set():
            is_reset_due.wait()
        threading.Thread(target=forward_connection, args=(gateway_socket,), daemon=True).start()


def encode_command(text):
    return (
        f"*{len(text.split())}\r\n"
        + "".join(f"${len(word)}\r\n{word}\r\n" for word in text.split())
    ).encode()


with ReviewCluster(1, 1) as cluster:
    cluster.start_cluster()
    threading.excepthook = lambda _: None  # A proxy thread ends when its socket is closed.
    threading.Thread(
        target=accept_connections,
        args=(socket.create_server(("127.0.0.1", PROXY_PORT)),),
        daemon=True,
    ).start()
    gateway_config = cluster.directory / "gateway.toml"
    gateway_config.write_text(
        cluster.config.read_text().replace(cluster.addresses[1], f"127.0.0.1:{PROXY_PORT}")
    )
    options = (
        ["--at-least-once"]
        if "--at-least-once" in cluster.run_command("gateway", "--help").stdout
        else []
    )
    cluster.child_processes.append(
        subprocess.Popen(
            [
                BINARY,
                "gateway",
                "--config",
                gateway_config,
                "--port",
                str(GATEWAY_PORT),
                "--timeout-ms",
                "10000",
                *options,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )
    time.sleep(2)
    connection = socket.create_connection(("127.0.0.1", GATEWAY_PORT), 30)
    replies = connection.makefile("rb")
    connection.sendall(encode_command("HSET player name alice"))
    assert replies.readline() == b":1\r\n"
    connection.sendall(
        encode_command("CAUSAL HINCRBY player experience 1")
        + encode_command("CAUSAL HINCRBY player coins -30")
    )
    assert has_seen_write.wait(5), "the proxy has not seen the write"
    cluster.require_command(
        "config", "set", f'strong_only_fields=["{"gems" if IS_CONTROL else "coins"}"]'
    )
    is_reset_due.set()
    experience_reply, coins_reply = replies.readline(), replies.readline()
    with Client(cluster.config) as client:
        experience, coins = (
            try_request(client, Request().get_field("player", name))
            for name in ("experience", "coins")
        )
    report_result(
        experience in (None, b"1") and (coins is None or not coins_reply.startswith(b"-ERR")),
        (
            f"replies={experience_reply[:60]}, {coins_reply[:60]}; experience={experience},"
            f" coins={coins}"
        ),
    )
