"""20 loops of a stock client add coins while gateways and connections fail."""

import contextlib
import itertools
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_fixtures import reserve_ports
from cutting_proxy import CuttingProxy
from gateway_process import start_gateway
from stock_client import is_error, open_stock_client, wait_until


class IncrementLoad:
    """Each loop repeats a command with its idempotency key until it has the sum."""

    def __init__(self, key_prefix):
        # Half of the loops share a key.
        self.keys = [f"{key_prefix}:{max(index, 9)}" for index in range(20)]
        self.sums = [[] for _ in self.keys]
        self.errors = []
        self.stop_requested = threading.Event()

    def run_loop(self, run_commands, index):
        key = self.keys[index]
        for number in itertools.takewhile(lambda _: not self.stop_requested.is_set(),
                                          itertools.count()):
            deadline = time.monotonic() + 60
            command = f"APPLY ID {{{key}}}:{index}:{number} INCREMENT {key} coins 1"
            while is_error(reply := run_commands(command)):
                assert time.monotonic() < deadline, reply
                self.errors.append(reply)
                time.sleep(0.02)
            self.sums[index] += reply

    def wait_for_replies(self):
        expected_counts = [len(sums) + 30 for sums in self.sums]
        wait_until(lambda: all(len(sums) >= count
                               for sums, count in zip(self.sums, expected_counts)))

    def check_sums(self, connection):
        for key in set(self.keys):
            sums = [value for loop_key, values in zip(self.keys, self.sums) if loop_key == key
                    for value in values]
            total = int(connection.run_command(f"HGET {key} coins"))
            assert sorted(sums) == list(range(1, total + 1))


@pytest.fixture
def run_load(library, key, connection):
    @contextlib.contextmanager
    def run_and_check(port):
        load = IncrementLoad(key)
        with open_stock_client(library, port) as run_commands, ThreadPoolExecutor(20) as pool:
            loops = [pool.submit(load.run_loop, run_commands, index) for index in range(20)]
            try:
                load.wait_for_replies()
                yield load
            finally:
                load.stop_requested.set()
            for loop in loops:
                loop.result()
        load.check_sums(connection)

    return run_and_check


def test_gateway_restarts(cluster, run_load):
    signals = [signal.SIGTERM, signal.SIGKILL, signal.SIGKILL]
    statuses = [0, -signal.SIGKILL, -signal.SIGKILL, 0]
    port = reserve_ports(1)
    with contextlib.ExitStack() as stack:
        gateways = (stack.enter_context(start_gateway(cluster, port=port, expected_status=status,
                                                      at_least_once=False)) for status in statuses)
        gateway = next(gateways)
        with run_load(port) as load:
            for signal_number in signals:
                gateway.process.send_signal(signal_number)
                gateway.process.wait()
                gateway = next(gateways)
                load.wait_for_replies()


def test_reconnect_from_a_stopped_gateway_to_another(cluster, default_gateway, run_load):
    with (start_gateway(cluster, at_least_once=False) as stopped,
          CuttingProxy(stopped.port) as proxy, run_load(proxy.port) as load):
        stopped.process.send_signal(signal.SIGSTOP)
        try:
            proxy.target_port = default_gateway.port
            proxy.cut_connections()
            load.wait_for_replies()
        finally:
            stopped.process.send_signal(signal.SIGCONT)
        load.wait_for_replies()


def test_proxy_cuts_connections(default_gateway, run_load):
    with CuttingProxy(default_gateway.port) as proxy, run_load(proxy.port) as load:
        for sides in [("fin", "fin"), ("rst", "rst"), ("rst", "open")]:
            proxy.cut_connections(*sides)
            load.wait_for_replies()
            proxy.drop_replies_after(b"APPLY")
            wait_until(lambda: proxy.dropped_count == 2 * len(load.keys))
            proxy.cut_connections(*sides)
            load.wait_for_replies()
    # The cluster is healthy, so no error may be the gateway's, which starts with its code.
    assert not [error for error in load.errors if re.match("error [A-Z]{3,} ", error)]
