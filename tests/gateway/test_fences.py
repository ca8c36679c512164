"""No INDETERMINATE write takes effect after a flush, on any connection of any gateway."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from cutting_proxy import proxy_first_node
from gateway_process import start_gateway
from resp_connection import RespConnection
from stock_client import wait_until


@pytest.fixture(scope="module")
def cluster(make_cluster):
    return make_cluster("--nodes", "1", "--shards", "2")


@contextlib.contextmanager
def delay_write(cluster, key, write):
    """Gets INDETERMINATE from a gateway of its own. The node receives the write after the body."""
    with proxy_first_node(cluster) as (proxy, proxied_cluster):
        with (start_gateway(proxied_cluster, "--timeout-ms", "500") as gateway,
              RespConnection(gateway.port) as writer):
            # The gateway learns the stored settings and the commit indexes, so only a later fence
            # can refuse the write.
            wait_until(lambda: writer.run_command(f"DEL {{0}}{key} {{2}}{key}") == 0)
            proxy.delay_requests_from(b"late_value")
            assert writer.run_command(write).startswith("INDETERMINATE")
            yield
            node_socket = next(iter(proxy.delayed_requests))
            proxy.delay_requests_from(None)
            node_socket.sendall(proxy.delayed_requests.pop(node_socket))
            writer.close_after_resolution()


def run_flush(connection, flush):
    reply = connection.run_command(flush)
    assert reply in ("OK", 0) or isinstance(reply, bytes), reply


@pytest.mark.parametrize("flush, write", [
    ("SESSION FLUSH", "HSET {0}KEY field late_value"),
    ("SESSION EXPORT", "APPLY ID {0}KEY SET {0}KEY field late_value"),
    ("WAIT 0 0", "MSET {0}KEY late_value {2}KEY late_value"),
], ids=["flush", "export", "wait"])
def test_flush_on_new_connection_stops_write_of_other_gateway(cluster, gateway, connection, key,
                                                              flush, write):
    run_flush(connection, flush)  # The gateway's earlier fences do not cover the write.
    with delay_write(cluster, key, write.replace("KEY", key)):
        with RespConnection(gateway.port) as successor:
            run_flush(successor, flush)
    assert connection.run_command(f"EXISTS {{0}}{key} {{2}}{key}") == 0


@pytest.mark.parametrize("flush", ["SESSION FLUSH", "SESSION EXPORT"], ids=["flush", "export"])
def test_flush_on_older_pooled_connection_stops_write(cluster, connection, key, flush):
    run_flush(connection, flush)
    with delay_write(cluster, key, f"SET {key} late_value"):
        run_flush(connection, flush)
    assert connection.run_command(f"GET {key}") is None


def test_delayed_write_takes_effect_without_a_flush(cluster, connection, key):
    with delay_write(cluster, key, f"SET {key} late_value"):
        assert connection.run_command(f"GET {key}") is None
    assert connection.run_command(f"GET {key}") == b"late_value"


def test_writes_run_once_beside_flushes_of_other_gateway(gateway, other_connection, key):
    def run_flushes():
        for _ in range(5):
            with RespConnection(gateway.port) as connection:
                assert connection.run_command("WAIT 0 0") == 0

    with ThreadPoolExecutor() as pool:
        flushes = [pool.submit(run_flushes) for _ in range(4)]
        count = 0
        while not all(flush.done() for flush in flushes):
            count += 1
            write = f"APPLY ID {key}:{count} INCREMENT {{0}}{key} a 1 INCREMENT {{2}}{key} a 1"
            assert other_connection.run_pipeline(write, write) == [[count, count]] * 2
        for flush in flushes:
            flush.result()


def test_only_a_flush_that_needs_a_fence_fails_in_an_unrelated_outage(make_cluster):
    cluster = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1")
    with (start_gateway(cluster, "--timeout-ms", "1000") as gateway,
          RespConnection(gateway.port) as connection):
        wait_until(lambda: connection.run_command("WAIT 0 0") == 0)
        cluster.signal_nodes(signal.SIGSTOP, 2)
        assert connection.run_command("WAIT 0 0") == 0
        assert connection.run_command("SESSION FLUSH").startswith("TRYAGAIN")
        with RespConnection(gateway.port) as successor:
            assert successor.run_command("WAIT 0 0").startswith("TRYAGAIN")
            assert successor.run_command("SET {0} 1") == "OK"
            require = ["SESSION", "REQUIRE", successor.run_command("SESSION ID")]
            assert successor.run_pipeline(require, "SESSION FLUSH", require, "WAIT 0 0") == [
                "OK", "OK", "OK", 0]
            cluster.signal_nodes(signal.SIGCONT, 2)
            wait_until(lambda: successor.run_command("WAIT 0 0") == 0)
