"""Pytest fixtures that run real clusters through `tandemkv cluster start`."""

import atexit
import contextlib
import os
import pathlib
import random
import select
import signal
import socket
import subprocess
import sys
import tempfile

import pytest

BIN_DIRECTORY = pathlib.Path(os.environ["TANDEMKV_BIN_DIRECTORY"])
SOURCE_DIRECTORY = pathlib.Path(__file__).parents[2]
MAX_NODE_COUNT = 5

# Makes the checkout's Python package importable, with the library of this build.
os.environ["TANDEMKV_LIBRARY"] = str(BIN_DIRECTORY.parent / "lib" / "libtandemkv.so")
sys.path.insert(0, str(SOURCE_DIRECTORY / "clients" / "python"))


def reserve_ports(port_count):
    """Returns the first of port_count free ports, from a range that no C++ test uses.

    No other test gets them until this process exits, even while their server is down.
    """
    while True:
        first_port = random.SystemRandom().randrange(30100, 32768 - port_count)
        with contextlib.suppress(OSError), contextlib.ExitStack() as locks:
            for port in range(first_port, first_port + port_count):
                locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0tandemkv-port-{port}")
                socket.create_server(("127.0.0.1", port)).close()
            atexit.register(locks.pop_all().close)
            return first_port


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.program = BIN_DIRECTORY / "tandemkv"
        # It must be on tmpfs, and is deleted with this object.
        self._runtime_owner = tempfile.TemporaryDirectory(prefix="tandemkv-test-", dir="/dev/shm")
        self.runtime_directory = pathlib.Path(self._runtime_owner.name)
        self.config_path = directory / "cluster.toml"
        self.environment = {**os.environ, "TANDEMKV_RUNTIME_DIRECTORY": str(self.runtime_directory)}

    def run_tandemkv(self, *arguments):
        """Returns stdout, or raises CalledProcessError."""
        result = subprocess.run([self.program, *arguments], env=self.environment,
                                capture_output=True, text=True, timeout=120, check=False)
        print(result.stderr, end="")
        result.check_returncode()
        return result.stdout

    def run_client_command(self, *arguments):
        return self.run_tandemkv(*arguments, "--config", self.config_path)

    def start_nodes(self, *options):
        self.run_tandemkv("cluster", "start", "--data-directory", self.directory, *options)

    def signal_nodes(self, signal_number, node_id="*"):
        """After SIGKILL, waits until the processes have exited."""
        for pid_path in self.directory.glob(f"node-{node_id}/pid"):
            with contextlib.suppress(ProcessLookupError):
                descriptor = os.pidfd_open(int(pid_path.read_text()))
                signal.pidfd_send_signal(descriptor, signal_number)
                if signal_number == signal.SIGKILL:
                    select.select([descriptor], [], [])
                os.close(descriptor)

    def restart_node(self, node_id):
        """Kills the node with SIGKILL, starts it and waits until every shard serves."""
        self.signal_nodes(signal.SIGKILL, node_id)
        self.start_nodes()


@contextlib.contextmanager
def run_cluster(*options, program=BIN_DIRECTORY / "tandemkv"):
    with tempfile.TemporaryDirectory(prefix="tandemkv-test-") as directory:
        cluster = Cluster(pathlib.Path(directory))
        cluster.program = program
        try:
            cluster.start_nodes("--base-port", str(reserve_ports(MAX_NODE_COUNT)),
                                "--set", "settings.wal_segment_bytes=1MiB", *options)
            yield cluster
        finally:
            cluster.signal_nodes(signal.SIGKILL)
            for log_path in sorted(cluster.directory.glob("node-*/log")):
                print(log_path, *log_path.read_text().splitlines()[-20:], sep="\n")


@pytest.fixture(scope="module")
def make_cluster():
    """A function from options of `tandemkv cluster start` to a running Cluster."""
    with contextlib.ExitStack() as clusters:
        yield lambda *options: clusters.enter_context(run_cluster(*options))


@pytest.fixture
def lossy_cluster():
    """One node that saves a causal write only when a flush or a strong request follows it."""
    with run_cluster("--nodes", "1", "--shards", "1",
                     "--set", "settings.batch_window=60s") as cluster:
        yield cluster
