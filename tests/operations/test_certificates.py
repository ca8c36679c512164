"""Reload, expiry and replacement of certificates, on real processes."""

import concurrent.futures
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
from pathlib import Path

import pytest

from cluster_fixtures import run_cluster
from fake_time import set_offset, shift_clocks
from operations_support import (
    connect_redis, enable_metrics, fetch_metrics, fetch_page, parse_metrics, read_logs,
    start_monitored_gateway, wait_until,
)
from tandemkv import Client, Request, UnauthorizedError

ROLES = ("client", "gateway", "operator", "peer")
ANSWER_TIMEOUT_SECONDS = 10  # For which a node waits for the new certificate of a connection.
SETUP_TIMEOUT_SECONDS = 10  # For a TLS handshake.


def install_certificate(source, target):
    for name in ("tls.crt", "tls.key"):
        shutil.copy(source / name, target / name)


def read_until(process, text):
    assert any(text in line for line in process.stdout)


@pytest.mark.parametrize("options, expected_line", [([], "no credentials to reload"),
                                                    (["--tls"], "reloaded the credentials")])
def test_node_and_gateway_survive_signals(options, expected_line):
    with (run_cluster("--nodes", "1", "--shards", "1", *options) as cluster,
          start_monitored_gateway(cluster) as gateway):
        for signal_number in (signal.SIGUSR1, signal.SIGUSR2, signal.SIGPIPE, signal.SIGHUP):
            cluster.signal_nodes(signal_number)
            gateway.process.send_signal(signal_number)
        wait_until(lambda: expected_line in read_logs(cluster))
        read_until(gateway.process, expected_line)
        cluster.run_client_command("set", "key", "field", "value")
        assert fetch_page(gateway.metrics_address, "/health") == (200, "ok\n")


def test_node_serves_while_a_read_of_its_credentials_hangs():
    descriptors = []

    def has_reader():
        with contextlib.suppress(OSError):
            descriptors.append(os.open(key_path, os.O_WRONLY | os.O_NONBLOCK))
        return descriptors

    with run_cluster("--nodes", "1", "--shards", "1", "--tls") as cluster:
        key_path = cluster.directory / "credentials" / "peer" / "tls.key"
        os.mkfifo(cluster.directory / "pipe")
        (cluster.directory / "pipe").replace(key_path)
        wait_until(has_reader)
        try:
            cluster.run_client_command("set", "key", "field", "value", "--timeout-ms=30000")
            cluster.signal_nodes(signal.SIGHUP)
            wait_until(lambda: "has not returned" in read_logs(cluster))
        finally:
            key_path.unlink()
            os.close(descriptors[0])


def test_node_warns_of_a_hung_read_of_its_credentials_and_loads_later_files(tmp_path):
    descriptors = []

    def has_reader():
        with contextlib.suppress(OSError):
            descriptors.append(os.open(key_path, os.O_WRONLY | os.O_NONBLOCK))
        return descriptors

    with run_cluster("--nodes", "1", "--shards", "1", "--tls") as cluster:
        credentials = cluster.directory / "credentials"
        key_path = credentials / "peer" / "tls.key"
        [address] = enable_metrics(cluster)
        cluster.run_tandemkv("credentials", "issue", "--authority-directory", credentials,
                             "--role", "peer", "--output-directory", tmp_path / "renewal")
        os.mkfifo(cluster.directory / "pipe")
        (cluster.directory / "pipe").replace(key_path)
        wait_until(has_reader)
        try:
            wait_until(lambda: "a read of the files hangs" in read_logs(cluster))
            assert fetch_metrics(address)["credentials_reload_failed"] == 1
            key_path.unlink()
            install_certificate(tmp_path / "renewal", credentials / "peer")

            wait_until(lambda: fetch_metrics(address)["credentials_reloads_total"] == 1)
            assert fetch_metrics(address)["credentials_reload_failed"] == 0
        finally:
            key_path.unlink(missing_ok=True)
            os.close(descriptors[0])


def test_handshake_times_out_only_for_the_delays_of_its_client():
    with (run_cluster("--nodes", "1", "--shards", "1", "--tls") as cluster,
          contextlib.ExitStack() as stack):
        credentials = cluster.directory / "credentials" / "client"
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        context.check_hostname = False
        context.load_cert_chain(credentials / "tls.crt", credentials / "tls.key")
        host, port = re.search(r'^address = "(.+):(\d+)"', cluster.config_path.read_text(),
                               re.MULTILINE).groups()

        def open_connection():
            return stack.enter_context(context.wrap_socket(
                socket.create_connection((host, int(port)), timeout=60),
                do_handshake_on_connect=False))

        silent_socket = stack.enter_context(socket.create_connection((host, int(port)), timeout=60))
        connections = [open_connection() for _ in range(10)]
        open_connection().do_handshake()  # The node has accepted the earlier ones.
        cluster.signal_nodes(signal.SIGSTOP)
        try:
            pid = int((cluster.directory / "node-1" / "pid").read_text())
            wait_until(lambda: "(stopped)" in Path(f"/proc/{pid}/status").read_text())
            for connection in connections:
                connection.setblocking(False)
                with contextlib.suppress(ssl.SSLWantReadError):
                    connection.do_handshake()
            time.sleep(SETUP_TIMEOUT_SECONDS + 0.5)
        finally:
            cluster.signal_nodes(signal.SIGCONT)

        for connection in connections:
            connection.settimeout(60)
            connection.do_handshake()
        assert silent_socket.recv(1) == b""


def test_reports_a_certificate_before_and_after_its_end_and_loads_the_renewal(tmp_path):
    with run_cluster("--nodes", "1", "--shards", "1", "--tls") as cluster:
        credentials = cluster.directory / "credentials"

        def renew_certificate(role, validity_days):
            directory = tmp_path / f"{role}-{validity_days}"
            cluster.run_tandemkv(
                "credentials", "issue", "--authority-directory", credentials, "--role", role,
                "--output-directory", directory, "--validity-days", str(validity_days))
            install_certificate(directory, credentials / role)

        offset_path = set_offset(tmp_path / "offset", "+0")
        expected_warning = "expires within 20 days"
        with shift_clocks(cluster.environment, offset_path):
            [address] = enable_metrics(cluster)
            assert "Certificates" not in cluster.run_client_command("status")
            with start_monitored_gateway(cluster) as gateway:
                for role in ("peer", "gateway", "client"):
                    renew_certificate(role, 20)
                read_until(gateway.process, expected_warning)
                wait_until(lambda: expected_warning in read_logs(cluster))
                for metrics in map(fetch_metrics, (address, gateway.metrics_address)):
                    assert metrics["certificate_expiry_timestamp_seconds"] == pytest.approx(
                        time.time() + 20 * 86400, abs=600)
            assert expected_warning in cluster.run_client_command("status")
            with pytest.raises(subprocess.CalledProcessError) as failure:
                cluster.run_client_command("get", "absent", "field")
            assert expected_warning in failure.value.stderr and failure.value.stdout == ""
            assert fetch_page(address, "/health") == (200, "ok\n")

            set_offset(offset_path, "+21d")
            status, text = fetch_page(address, "/health")
            assert status == 503 and "the certificate expired at" in text
            with pytest.raises(subprocess.CalledProcessError) as failure:
                cluster.run_client_command("status")
            assert "the other side's: certificate has expired" in failure.value.stderr
            wait_until(lambda: "so new connections fail" in read_logs(cluster))

            renew_certificate("peer", 365)
            wait_until(lambda: fetch_page(address, "/health") == (200, "ok\n"))
            assert "Certificates" not in cluster.run_client_command("status")


def run_native_load(client, name, stop_event):
    """Returns the number of rounds. Any failed request raises."""
    session = client.open_session()
    count = 0
    while not stop_event.is_set():
        count += 1
        for request in (Request("causal").increment_field(name, "steps", 1),
                        Request().increment_field(name, "coins", 1)
                        .increment_field(f"bank:{name}:{count % 8}", "coins", -1)):
            assert session.execute_request(request).results[0].get_integer() == count
    session.flush_writes()
    return count


def run_redis_load(gateway, credentials, file_lock, stop_event):
    """redis-py reads its files at each connection, and cannot change the certificate of one."""
    count = 0
    while not stop_event.wait(0.01):
        count += 1
        with file_lock:
            connection = connect_redis(gateway, credentials)
            assert connection.hset("redis", count, 1) == 1
            assert connection.hlen("redis") == count
            connection.connection_pool.disconnect()
    return count


@pytest.mark.parametrize("uses_datagrams", ["false", "true"])
def test_replaces_the_authority_and_a_timeout_under_load_without_a_failed_request(
        tmp_path, uses_datagrams):
    with run_cluster("--nodes", "3", "--shards", "6", "--tls",
                     "--set", f"settings.datagram_clients={uses_datagrams}",
                     "--set", "settings.leader_return_delay=1h") as cluster:
        addresses = enable_metrics(cluster)
        credentials = cluster.directory / "credentials"
        old, new = shutil.copytree(credentials, tmp_path / "old"), tmp_path / "new"
        cluster.run_tandemkv("credentials", "create", "--output-directory", new)
        both_authorities = (old / "ca.crt").read_text() + (new / "ca.crt").read_text()
        (old / "client" / "ca.crt").write_text(both_authorities)
        stop_event, file_lock = threading.Event(), threading.Lock()

        with (Client(cluster.config_path, default_timeout=20) as client,
              Client(cluster.config_path, credentials_directory=old / "client") as old_client,
              start_monitored_gateway(cluster) as gateway,
              concurrent.futures.ThreadPoolExecutor(5) as executor):
            def get_values(name):
                pages = [*map(fetch_metrics, [*addresses, gateway.metrics_address]),
                         parse_metrics(client.format_metrics())]
                return [page[name] for page in pages if name in page]

            def change_files(change):
                reload_counts = get_values("credentials_reloads_total")
                with file_lock:
                    for role in ROLES:
                        change(role)
                wait_until(lambda: all(count > previous_count for count, previous_count in zip(
                    get_values("credentials_reloads_total"), reload_counts)))

            old_client.open_session().execute_request(Request().set_field("old", "field", 1))
            loads = [executor.submit(run_native_load, client, f"player:{index}", stop_event)
                     for index in range(4)]
            loads.append(executor.submit(
                run_redis_load, gateway, credentials / "client", file_lock, stop_event))
            try:
                change_files(lambda role: (credentials / role / "ca.crt").write_text(
                    both_authorities))
                cluster.run_client_command("config", "set", "failure_timeout=3s",
                                           "heartbeat_interval=500ms")
                change_files(lambda role: install_certificate(new / role, credentials / role))
                cluster.run_client_command("config", "set", "failure_timeout=1s",
                                           "heartbeat_interval=50ms")
                change_files(lambda role: shutil.copy(new / "ca.crt", credentials / role))
                time.sleep(ANSWER_TIMEOUT_SECONDS + 1)
            finally:
                stop_event.set()
            round_counts = [load.result() for load in loads]
            print("round_counts", round_counts)
            assert min(round_counts) > 0
            assert cluster.run_client_command("config", "get", "failure_timeout") == '"1s"\n'
            # Each stream of the old authority closes once. The client's first connection is TCP.
            gateway_failure_count, failure_count = get_values("client_connection_failures_total")
            assert gateway_failure_count == 0
            assert failure_count <= (2 if uses_datagrams == "true" else 0)
            assert '"tandemkv peer"' not in "".join(
                line for line in read_logs(cluster).splitlines() if "refused" in line)

            with pytest.raises(UnauthorizedError):
                old_client.open_session().execute_request(Request().get_field("old", "field"))
            cluster.restart_node("*")
            reply = client.open_session().execute_request(Request().get_field("player:0", "coins"))
            assert reply.results[0].get_integer() == round_counts[0]
            assert connect_redis(gateway, new / "client").hlen("redis") == round_counts[-1]
            nodes = json.loads(cluster.run_client_command("status", "--json"))["nodes"]
            assert [node["certificate_warning"] for node in nodes if node["is_up"]] == [""] * 3


def test_reload_refuses_a_key_with_a_passphrase_without_a_prompt():
    with (run_cluster("--nodes", "1", "--shards", "1", "--tls") as cluster,
          start_monitored_gateway(cluster) as gateway):
        credentials = cluster.directory / "credentials"
        for role in ("peer", "gateway"):
            key_path = credentials / role / "tls.key"
            key_path.write_bytes(subprocess.check_output(
                ["openssl", "pkey", "-in", key_path, "-aes128", "-passout", "pass:secret"]))
        cluster.signal_nodes(signal.SIGHUP)
        gateway.process.send_signal(signal.SIGHUP)
        read_until(gateway.process, "received SIGHUP")
        assert "tls.key, which must have no passphrase" in gateway.process.stdout.readline()
        assert connect_redis(gateway, credentials / "client").incr("counter") == 1
