"""Resends of busy connections, whose fingerprints are stored by the writes' own requests."""

import copy
import re
import signal
import socket
import time
from collections.abc import Callable

import pytest

from cutting_proxy import CuttingProxy
from gateway_process import start_gateway
from increment_load import wait_until
from resp_connection import RespConnection
from test_resend import connect_as

FENCE_PREFIX = "tandemkv:gateway:v1:fence:"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster("--nodes", "1", "--shards", "4")


@pytest.fixture
def gateway(cluster):
    with start_gateway(cluster) as process:
        yield process


@pytest.fixture
def count_inline_fields(cluster, connection) -> Callable[[], int]:
    def count_fields() -> int:
        keys = cluster.run_client_command("scan", FENCE_PREFIX).split()
        return sum(field.startswith(b"\1") for key in keys
                   for field in connection.run_command(["HKEYS", key]))

    return count_fields


def write_busily(connection: RespConnection) -> None:
    for index in range(100):
        assert connection.run_command(f"SET busy:{index} value") == "OK"


def take_lease(connection: RespConnection, count_inline_fields: Callable[[], int]) -> None:
    wait_until(lambda: write_busily(connection) or count_inline_fields() > 0)
    write_busily(connection)  # The count took long enough to end the lease.


@pytest.mark.parametrize("library, command, key_count, first_resent_index", [
    ("redis-py", "INCR", 1, 0),
    ("redis-py", "CAUSAL INCR", 1, 0),
    ("redis-py", "CAUSAL INCR", 12, 0),
    ("redis-py", "INCR", 12, 0),
    ("ioredis", "INCR", 12, 7),
])
def test_resend_after_a_crash_is_refused(cluster, gateway, connection, count_inline_fields,
                                         library, command, key_count, first_resent_index):
    commands = [f"{command} counter:{index}" for index in range(key_count)]
    with (start_gateway(cluster, expected_status=-signal.SIGKILL) as crashed,
          connect_as(library, crashed.port) as original):
        take_lease(original, count_inline_fields)
        assert original.run_pipeline(*commands) == [1] * key_count
        crashed.process.kill()
        crashed.process.wait()
    with connect_as(library, gateway.port) as unrelated:
        assert unrelated.run_command("INCR other") == 1
    with connect_as(library, gateway.port) as successor:
        replies = successor.run_pipeline(*commands[first_resent_index:])
        assert {str(reply).split()[0] for reply in replies} == {"RESENT"}
        assert successor.run_pipeline(*commands) == [2] * key_count


def test_paused_gateway_cannot_apply_a_write_after_its_resend(cluster, gateway, connection,
                                                              count_inline_fields):
    with start_gateway(cluster) as paused, connect_as("ioredis", paused.port) as original:
        take_lease(original, count_inline_fields)
        # Causal writes that change shard run one at a time, so the signal interrupts them.
        commands = [f"CAUSAL INCR counter:{index}" for index in range(100)]
        reads = [f"GET counter:{index}" for index in range(100)]
        original.send_commands(*commands)
        assert original.read_reply() == 1
        paused.process.send_signal(signal.SIGSTOP)
        try:
            with connect_as("ioredis", gateway.port) as successor:
                replies = successor.run_pipeline(*commands)
            assert {str(reply).split()[0] for reply in replies} == {"RESENT"}
            final_values = connection.run_pipeline(*reads)
        finally:
            paused.process.send_signal(signal.SIGCONT)
        for _ in commands[1:]:
            original.read_reply()
        assert connection.run_pipeline(*reads) == final_values
        time.sleep(0.6)  # The gateway takes earlier input for a part of the failed pipeline.
        write_busily(original)


def test_delayed_write_of_a_revoked_lease_has_no_effect(cluster, gateway, connection,
                                                        count_inline_fields, tmp_path):
    config = cluster.config_path.read_text()
    node_port = re.search(r"\baddress = .127.0.0.1:(\d+)", config)[1]
    with CuttingProxy(int(node_port)) as proxy:
        proxied_cluster = copy.copy(cluster)
        proxied_cluster.config_path = tmp_path / "cluster.toml"
        proxied_cluster.config_path.write_text(config.replace(f":{node_port}", f":{proxy.port}"))
        with (start_gateway(proxied_cluster, expected_status=-signal.SIGKILL) as crashed,
              connect_as("redis-py", crashed.port) as original):
            proxy.delay_requests_from(b"purchases")
            take_lease(original, count_inline_fields)
            original.send_commands("INCR purchases")
            wait_until(lambda: proxy.delayed_requests)
            proxy.cut_connections(client_side="open", server_side="open")
            crashed.process.kill()
            crashed.process.wait()
        with connect_as("redis-py", gateway.port) as successor:
            successor.run_command("INCR purchases")
        final_value = connection.run_command("GET purchases")

        [(node_socket, request_bytes)] = proxy.delayed_requests.items()
        node_socket.settimeout(60)
        node_socket.sendall(request_bytes)
        node_socket.shutdown(socket.SHUT_WR)
        while node_socket.recv(1 << 16):  # The node closes once it has read the request.
            pass
        assert connection.run_command("GET purchases") == final_value


def test_inline_fields_are_deleted_when_the_connection_is_idle(gateway, count_inline_fields):
    with RespConnection(gateway.port) as busy:
        take_lease(busy, count_inline_fields)
        wait_until(lambda: count_inline_fields() == 0)
