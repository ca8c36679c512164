"""20 loops of a stock client increment counters while gateways and connections fail."""

import collections
import contextlib
import signal

import pytest

from cluster_fixtures import reserve_ports
from cutting_proxy import CuttingProxy
from gateway_process import start_gateway
from increment_load import IncrementLoad, wait_until

pytestmark = pytest.mark.parametrize(
    "library", ["redis-py", "ioredis", "ioredis-shared", "node-redis"])


@pytest.fixture
def load(request):
    """Half of the loops share a key, so their commands are identical."""
    load = IncrementLoad([f"{request.node.name}:{max(index, 9)}" for index in range(20)])
    yield load
    print(collections.Counter(load.get_errors()))


@pytest.fixture
def run_load(load, library, node_directory, connection):
    @contextlib.contextmanager
    def run_and_check(port):
        with (load.run_redis_py(port) if library == "redis-py" else
              load.run_node(node_directory / "increment_load.js", library, port)):
            load.wait_for_replies()
            assert not load.get_errors()
            yield
        load.check_counters(connection)

    return run_and_check


def test_gateway_restarts(cluster, load, run_load):
    signals = [signal.SIGTERM, signal.SIGKILL, signal.SIGKILL]
    statuses = [0, -signal.SIGKILL, -signal.SIGKILL, 0]
    port = reserve_ports(1)
    with contextlib.ExitStack() as stack:
        gateways = (stack.enter_context(start_gateway(cluster, port=port, expected_status=status))
                    for status in statuses)
        gateway = next(gateways)
        with run_load(port):
            for signal_number in signals:
                gateway.process.send_signal(signal_number)
                gateway.process.wait()
                gateway = next(gateways)
                load.wait_for_replies()


def test_reconnect_from_a_stopped_gateway_to_another(cluster, gateway, load, run_load):
    with (start_gateway(cluster) as stopped, CuttingProxy(stopped.port) as proxy,
          run_load(proxy.port)):
        stopped.process.send_signal(signal.SIGSTOP)
        try:
            proxy.target_port = gateway.port
            proxy.cut_connections()
            load.wait_for_replies()
        finally:
            stopped.process.send_signal(signal.SIGCONT)
        load.wait_for_replies()


def test_proxy_cuts_connections(gateway, load, run_load):
    with CuttingProxy(gateway.port) as proxy, run_load(proxy.port):
        for sides in [("fin", "fin"), ("rst", "rst"), ("rst", "open")]:
            proxy.cut_connections(*sides)
            load.wait_for_replies()
            proxy.drop_replies_after(b"HINCRBY")
            wait_until(lambda: proxy.dropped_count == len(load.keys))
            proxy.cut_connections(*sides)
            load.wait_for_replies()
