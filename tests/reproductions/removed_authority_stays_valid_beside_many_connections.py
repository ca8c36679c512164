"""A leaked certificate keeps writing long after step 3 if its server has many connections.

Promise (docs/security.md): "After step 3, both sides close a connection whose other side presents
no certificate of the new authority within 10 s."
Trigger: after step 2, a gateway has 4,000 idle connections with new certificates, and then gets
one with the old certificate. Step 3 follows, and that connection keeps writing.
Expected: its last write succeeds at most 10 s after the gateway has logged the reload. The script
allows 13 s.
Cause: TlsRotation::run_pending_work (src/net/tls_rotation.cc:52) checks one connection per 5 ms,
in the order of their slots, also those that need no proof. Nodes use the same class.
--control leaves out the 4,000 connections.
"""

import resource
import shutil
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import GATEWAY_PORT, IS_CONTROL, encode_command, start_gateway
from report_support import report_result, wait_until
from user_support import TlsCluster

CONNECTION_COUNT = 0 if IS_CONTROL else 4000
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def make_context(directory):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(cluster.directory / "both.crt")
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    return context


def open_connection(context):
    tcp_socket = socket.create_connection(("127.0.0.1", GATEWAY_PORT), 10)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection = context.wrap_socket(tcp_socket)
    assert run_command(connection, "PING") == b"+PONG\r\n"
    return connection


def run_command(connection, command):
    """Returns the reply, or an empty string if the connection is closed."""
    try:
        connection.sendall(encode_command(command))
        return connection.recv(4096)
    except OSError:
        return b""


def install_files(source_by_name):
    """Returns when the node and the gateway have logged the reload."""
    def count_reloads():
        return [cluster.read_log(name).count("reloaded the credentials")
                for name in (1, f"gateway-{GATEWAY_PORT}")]

    expected_count = max(count_reloads()) + 1
    for role in ("gateway", "operator", "peer"):
        for name, source in source_by_name.items():
            shutil.copy(cluster.directory / source.format(role=role), credentials / role / name)
    assert wait_until(lambda: min(count_reloads()) >= expected_count, 10)


with TlsCluster(node_count=1, shard_count=1, memory_bytes=None) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    credentials = cluster.directory / "credentials"
    cluster.require_program("credentials", "create", "--output-directory", "new",
                            "--gateway-host", cluster.GATEWAY_HOST)
    (cluster.directory / "both.crt").write_text(
        (credentials / "ca.crt").read_text() + (cluster.directory / "new/ca.crt").read_text())
    install_files({"ca.crt": "both.crt"})
    install_files({"tls.crt": "new/{role}/tls.crt", "tls.key": "new/{role}/tls.key"})
    new_context = make_context(cluster.directory / "new/client")
    with ThreadPoolExecutor(8) as pool:
        connections = list(pool.map(open_connection, [new_context] * CONNECTION_COUNT))
    old_connection = open_connection(make_context(credentials / "client"))
    assert run_command(old_connection, "INCR coins") == b":1\r\n"
    install_files({"ca.crt": "new/ca.crt"})
    start_time, access_seconds = time.monotonic(), 0
    while access_seconds < 40 and run_command(old_connection, "INCR coins").startswith(b":"):
        access_seconds = time.monotonic() - start_time
        time.sleep(0.2)
report_result(access_seconds <= 13,
              f"the old certificate wrote for {access_seconds:.1f} s after step 3; limit 10 s")
