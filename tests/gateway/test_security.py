import signal
import socket
import ssl
import subprocess

import pytest

from gateway_process import start_gateway
from resp_connection import RespConnection, encode_command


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


def test_gateway_refuses_to_listen_beyond_loopback_without_tls(cluster):
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_client_command("gateway", "--host", "0.0.0.0", "--port", "0")
    assert "not a loopback address" in failure.value.stderr
