import signal
import socket
import ssl
import subprocess

import pytest

from cutting_proxy import proxy_first_node
from gateway_process import start_gateway
from resp_connection import RespConnection, encode_command
from stock_client import wait_until


def make_tls_context(authority_directory, certificate_directory=None):
    context = ssl.create_default_context(cafile=authority_directory / "ca.crt")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    if certificate_directory:
        context.load_cert_chain(certificate_directory / "tls.crt",
                                certificate_directory / "tls.key")
    return context


def test_only_a_client_with_the_clusters_certificate_has_access(make_cluster, tmp_path):
    cluster = make_cluster("--nodes", "1", "--shards", "1", "--tls")
    credentials = cluster.directory / "credentials" / "client"
    cluster.run_tandemkv("credentials", "create", "--output-directory", tmp_path / "foreign")
    with (start_gateway(cluster) as gateway,
          RespConnection(gateway.port, make_tls_context(credentials, credentials)) as authorized):
        assert authorized.run_command("SET secret original") == "OK"
        for certificate_directory in (None, tmp_path / "foreign" / "client"):
            context = make_tls_context(credentials, certificate_directory)
            with pytest.raises((ssl.SSLError, ConnectionError)):
                with RespConnection(gateway.port, context) as refused:
                    refused.run_command("GETSET secret changed")
        with socket.create_connection(("127.0.0.1", gateway.port), timeout=30) as plaintext:
            plaintext.sendall(encode_command("GETSET", "secret", "changed"))
            assert b"original" not in plaintext.recv(4096)
        assert subprocess.check_output(
            ["redis-cli", "-p", str(gateway.port), "--tls", "--cacert", credentials / "ca.crt",
             "--cert", credentials / "tls.crt", "--key", credentials / "tls.key", "GET", "secret"]
        ) == b"original\n"


def test_commands_before_a_tls_close_notify_are_answered(make_cluster):
    cluster = make_cluster("--nodes", "1", "--shards", "1", "--tls")
    credentials = cluster.directory / "credentials" / "client"
    with (start_gateway(cluster) as gateway,
          RespConnection(gateway.port, make_tls_context(credentials, credentials)) as connection):
        cluster.signal_nodes(signal.SIGSTOP)
        connection.send_commands("INCR counter", "INCR counter")
        connection.socket.setblocking(False)
        with pytest.raises(ssl.SSLWantReadError):
            connection.socket.unwrap()
        connection.socket.settimeout(30)
        cluster.signal_nodes(signal.SIGCONT)
        assert [connection.read_reply() for _ in range(2)] == [1, 2]


def test_slow_block_of_a_reader_defers_no_cancellation(make_cluster):
    """T10. A block on more than 16 shards has a decider, whose part follows the prepares by the
    proxy's delay. That is 20 lock timeouts, so the block succeeds only with a deferral."""
    cluster = make_cluster("--nodes", "1", "--shards", "24", "--tls",
                           "--set", "settings.lock_timeout=10ms")
    client, reader = (cluster.directory / "credentials" / name for name in ("client", "reader"))
    keys = [f"guild:{index}" for index in range(200)]
    block = ["MULTI", *(f"HLEN {key}" for key in keys), "EXEC"]
    with (proxy_first_node(cluster) as (proxy, proxied_cluster),
          start_gateway(proxied_cluster, "--timeout-ms", "3000") as gateway,
          RespConnection(gateway.port, make_tls_context(client, client)) as client_connection,
          RespConnection(gateway.port, make_tls_context(reader, reader)) as reader_connection):
        wait_until(lambda: reader_connection.run_pipeline(*block)[-1] == [0] * len(keys))
        proxy.request_delay_seconds = 0.2
        wait_until(lambda: client_connection.run_pipeline(*block)[-1] == [0] * len(keys))
        # A stall of the node can delay the cancellation until one block has succeeded.
        wait_until(lambda: str(reader_connection.run_pipeline(*block)[-1]).startswith("TRYAGAIN"))


def test_reconnection_with_a_renewed_certificate_waits_for_an_indeterminate_write(make_cluster,
                                                                                  tmp_path):
    cluster = make_cluster("--nodes", "2", "--shards", "2", "--tls", "--set", "replica_count=1")
    authority, renewal = cluster.directory / "credentials", tmp_path / "renewal"
    client = authority / "client"
    cluster.run_tandemkv("credentials", "issue", "--role", "client",
                         "--authority-directory", authority, "--output-directory", renewal)
    with start_gateway(cluster, "--timeout-ms", "1000") as gateway:
        with RespConnection(gateway.port, make_tls_context(client, client)) as writer:
            wait_until(lambda: writer.run_pipeline("GET {0}", "GET {2}") == [None, None])
            cluster.signal_nodes(signal.SIGSTOP, 2)
            assert writer.run_command("SET {2} 1").startswith("INDETERMINATE")
        with RespConnection(gateway.port, make_tls_context(client, renewal)) as successor:
            assert "indeterminate write" in successor.run_command("SESSION FLUSH")
            cluster.signal_nodes(signal.SIGCONT, 2)
            wait_until(lambda: successor.run_command("SESSION FLUSH") == "OK")


def test_gateway_refuses_to_listen_beyond_loopback_without_tls(cluster):
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_client_command("gateway", "--host", "0.0.0.0", "--port", "0")
    assert "not a loopback address" in failure.value.stderr
