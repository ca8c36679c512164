"""The documented renewal and replacement of the authority lock every Redis client out of the
gateway.

Promises: docs/security.md, Replacing the authority: "It needs no restart, and no request fails."
the runbook of TandemKVCertificateExpiresSoon: run `tandemkv credentials issue`, and replace the
files.

Steps: create credentials with `--gateway-host redis.game.example`, as in docs/security.md, and
start a gateway.
1. Renew: `credentials issue --authority-directory credentials --role gateway --output-directory
renewed`, and replace tls.crt and tls.key.
2. With the first certificate back in place, replace the authority by steps 0 to 2 of the table,
unchanged. After each, a Redis client connects and verifies the host name, as redis-py 7 and ioredis
do by default.

Expected: PING succeeds, or a command refuses.
Got: the gateway loads a certificate that names only loopback, without a warning, and every
connection fails with "Hostname mismatch". /health is 200.
--control adds `--gateway-host` to both commands.
"""

import shutil
import socket
import ssl
import sys
import time

from report_support import BASE_PORT, report_result, wait_until
from user_support import TlsCluster, run_program

HOST_ARGUMENTS = ["--gateway-host", TlsCluster.GATEWAY_HOST] if "--control" in sys.argv else []
GATEWAY_PORT = BASE_PORT + 50
ROLES = ("reader", "client", "gateway", "operator", "peer")
RELOAD_SECONDS = 3


def send_ping():
    context = ssl.create_default_context(cafile=credentials / "client/ca.crt")
    context.load_cert_chain(credentials / "client/tls.crt", credentials / "client/tls.key")
    try:
        with context.wrap_socket(
            socket.create_connection(("127.0.0.1", GATEWAY_PORT), timeout=5),
            server_hostname=TlsCluster.GATEWAY_HOST,
        ) as connection:
            connection.sendall(b"*1\r\n$4\r\nPING\r\n")
            return connection.recv(100).decode().strip()
    except OSError as error:
        return str(error)


def copy_certificate(source_directory, target_directory):
    for name in ("tls.crt", "tls.key"):
        shutil.copyfile(source_directory / name, target_directory / name)


with TlsCluster(node_count=3, shard_count=4) as cluster:
    credentials = cluster.directory / "credentials"
    shutil.copytree(credentials / "gateway", cluster.directory / "first")
    cluster.start_cluster()
    cluster.spawn_process("gateway", "gateway", "--port", GATEWAY_PORT)
    assert wait_until(lambda: send_ping() == "+PONG", 10), send_ping()
    outcomes = {}

    if (
        run_program(
            "credentials",
            "issue",
            "--authority-directory",
            "credentials",
            "--role",
            "gateway",
            "--output-directory",
            "renewed",
            *HOST_ARGUMENTS,
            directory=cluster.directory,
        ).returncode
        == 0
    ):
        copy_certificate(cluster.directory / "renewed", credentials / "gateway")
        time.sleep(RELOAD_SECONDS)
        outcomes["renewal"] = send_ping()
        copy_certificate(cluster.directory / "first", credentials / "gateway")
        assert wait_until(lambda: send_ping() == "+PONG", 10), send_ping()

    if (
        run_program(
            "credentials",
            "create",
            "--output-directory",
            "new",
            *HOST_ARGUMENTS,
            directory=cluster.directory,
        ).returncode
        == 0
    ):
        for role in ROLES:
            with open(credentials / role / "ca.crt", "a") as authority_file:
                authority_file.write((cluster.directory / "new/ca.crt").read_text())
        time.sleep(RELOAD_SECONDS)
        for role in ROLES:
            copy_certificate(cluster.directory / "new" / role, credentials / role)
        time.sleep(RELOAD_SECONDS)
        outcomes["replacement"] = send_ping()
    warning_lines = [
        line for line in cluster.read_log("gateway").splitlines() if "not in use" in line
    ]
    report_result(
        all(outcome == "+PONG" for outcome in outcomes.values()),
        f"{outcomes}; warnings: {warning_lines}",
    )
