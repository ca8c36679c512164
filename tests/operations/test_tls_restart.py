"""The restart of a node beside TLS clients. bench/scripts/time_restart.py has the large case."""

import contextlib
import signal

import pytest

from cluster_fixtures import run_cluster
from operations_support import enable_metrics, fetch_metrics, parse_metrics, wait_until
from tandemkv import Client, Request, UnauthorizedError

CLIENT_COUNT = 20
FULL_HANDSHAKES = 'tls_handshakes_total{proof="certificate"}'


def is_serving(address):
    with contextlib.suppress(OSError):
        return bool(fetch_metrics(address))
    return False


@pytest.mark.parametrize("uses_datagrams", ["false", "true"])
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_clients_reconnect_with_tickets_before_the_node_leads(signal_number, uses_datagrams):
    with (run_cluster("--nodes", "3", "--shards", "3", "--tls",
                      "--set", f"settings.datagram_clients={uses_datagrams}",
                      "--set", "settings.leader_return_delay=1h") as cluster,
          contextlib.ExitStack() as stack):
        address = enable_metrics(cluster)[1]
        clients = [stack.enter_context(Client(cluster.config_path, default_timeout=30))
                   for _ in range(CLIENT_COUNT)]

        def read_records():
            """Causal reads, which need only the leaders."""
            for client in clients:
                session = client.open_session()
                for index in range(12):
                    session.execute_request(Request("causal").get_field(f"key:{index}", "field"))

        def count_client_handshakes():
            return [parse_metrics(client.format_metrics())[FULL_HANDSHAKES] for client in clients]

        def have_clients_connected():
            read_records()
            return fetch_metrics(address)["connections"] >= CLIENT_COUNT + 2

        wait_until(have_clients_connected)
        handshake_counts = count_client_handshakes()
        cluster.signal_nodes(signal_number, 2)
        wait_until(lambda: read_records() or not is_serving(address))
        cluster.restart_node(2)

        wait_until(have_clients_connected)
        assert fetch_metrics(address)["leaders"] == 0
        assert count_client_handshakes() == handshake_counts


def test_reader_cannot_write_over_a_datagram_stream():
    with (run_cluster("--nodes", "3", "--shards", "6", "--tls",
                      "--set", "settings.datagram_clients=true") as cluster,
          Client(cluster.config_path, default_timeout=30,
                 credentials_directory=cluster.directory / "credentials" / "reader") as reader):
        for index in range(24):
            reader.open_session().execute_request(Request().get_field(f"key:{index}", "field"))
        assert parse_metrics(reader.format_metrics())["datagram_streams"] > 0
        for index in range(24):
            with pytest.raises(UnauthorizedError):
                reader.open_session().execute_request(
                    Request().set_field(f"key:{index}", "field", 1))
