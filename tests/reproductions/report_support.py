"""Harness for these scripts: real node processes on loopback, each with fault_shim.c preloaded.

PROJECT_DIRECTORY names a built checkout. BASE_PORT (13000) is the first of 200 ports, and TMPDIR
holds the data.
Exit status: 0 if the behavior is correct, 1 if the fault exists, 2 if the scenario could not be set
up.
"""

import collections
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
PROJECT_DIRECTORY = Path(os.environ.get("PROJECT_DIRECTORY", ".")).resolve()
BUILD_DIRECTORY = PROJECT_DIRECTORY / os.environ.get("BUILD_DIRECTORY", "build")
BASE_PORT = int(os.environ.get("BASE_PORT", 13000))
BINARY = CURRENT_BINARY = BUILD_DIRECTORY / "bin/tandemkv"
DAY_SECONDS = 86400


def exit_on_setup_error(*exception):
    traceback.print_exception(*exception)
    os._exit(2)


sys.excepthook = exit_on_setup_error
# A background job ignores SIGINT, and so would every command that a script interrupts.
signal.signal(signal.SIGINT, signal.default_int_handler)
os.environ["TANDEMKV_LIBRARY"] = str(BUILD_DIRECTORY / "lib/libtandemkv.so")
sys.path.insert(0, str(PROJECT_DIRECTORY / "clients/python"))
from tandemkv import AsyncClient, Client, Request, TandemKVError  # noqa: E402,F401


def report_result(passed, figure):
    print("PASS" if passed else "FAIL", figure)
    sys.exit(0 if passed else 1)


def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def enter_network_namespace():
    """Restarts the script in private network and mount namespaces. The only interface is
    loopback."""
    if "IN_PRIVATE_NETWORK" not in os.environ:
        os.environ["IN_PRIVATE_NETWORK"] = "1"
        os.execvp(
            "unshare",
            ["unshare", "--user", "--map-root-user", "--net", "--mount", sys.executable, *sys.argv],
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def fetch_health_status(node_id):
    """Returns the HTTP status of the node's /health page, or the OSError."""
    try:
        return urllib.request.urlopen(
            f"http://127.0.0.1:{BASE_PORT + 100 + node_id}/health", timeout=3
        ).status
    except OSError as error:
        return error


def fetch_metric(node_id, name):
    """Returns the sum of the metric tandemkv_<name> over its labels."""
    page = (
        urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 100 + node_id}/metrics", timeout=10)
        .read()
        .decode()
    )
    return sum(
        float(line.split()[-1])
        for line in page.splitlines()
        if line.startswith((f"tandemkv_{name} ", f"tandemkv_{name}{{"))
    )


def try_request(client, request):
    """Runs request in a new session. Returns the first result's value, or the TandemKVError."""
    try:
        return client.open_session().execute_request(request).results[0].value
    except TandemKVError as error:
        return error


def count_outcomes(outcomes):
    return dict(
        collections.Counter(
            type(outcome).__name__ if isinstance(outcome, TandemKVError) else "ok"
            for outcome in outcomes
        )
    )


class FaultCluster:
    has_run_other_release = False

    def __init__(
        self, node_count=5, shard_count=10, top_level_keys="", is_on_tmpfs=False, **settings
    ):
        """A setting of None keeps the product's default."""
        self.directory = Path(
            tempfile.mkdtemp(prefix="tandemkv-report-", dir="/dev/shm" if is_on_tmpfs else None)
        )
        # A node refuses a runtime directory that is not on tmpfs.
        self.runtime_root = Path(tempfile.mkdtemp(prefix="tandemkv-report-", dir="/dev/shm"))
        self.config = self.directory / "cluster.toml"
        self.founder_ids = list(range(1, node_count + 1))
        self.addresses = {
            node_id: f"127.0.0.1:{BASE_PORT + node_id}" for node_id in self.founder_ids
        }
        self.shard_count, self.top_level_keys = shard_count, top_level_keys
        self.settings = {
            key: value
            for key, value in {"memory_bytes": "512MiB", **settings}.items()
            if value is not None
        }
        self.nodes, self.child_processes = {}, []
        self.command_prefixes = {}  # By process name.

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-O1",
                "-o",
                self.directory / "fault_shim.so",
                Path(__file__).with_name("fault_shim.c"),
                "-ldl",
            ],
            check=True,
        )
        self.write_config()
        return self

    def __exit__(self, *_):
        for process in self.child_processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)
        shutil.rmtree(self.runtime_root, ignore_errors=True)

    def write_config(self):
        """Keeps the cluster_id that `cluster create` has written."""
        old_lines = self.config.read_text().splitlines() if self.config.exists() else []
        lines = [
            *(line for line in old_lines if line.startswith("cluster_id")),
            'name = "game"',
            f"shard_count = {self.shard_count}",
            f"replica_count = {min(len(self.founder_ids), 5)}",
            self.top_level_keys,
            "[settings]",
            *(f"{key} = {json.dumps(value)}" for key, value in self.settings.items()),
        ]
        for node_id, address in self.addresses.items():
            lines += [
                "[[nodes]]",
                f"id = {node_id}",
                f'address = "{address}"',
                f"founder = {json.dumps(node_id in self.founder_ids)}",
                f'metrics_address = "127.0.0.1:{BASE_PORT + 100 + node_id}"',
            ]
        self.config.write_text("\n".join(lines) + "\n")

    def set_faults(
        self,
        process_name,
        clock_offset_seconds=0,
        write_delay_us=0,
        read_delay_us=0,
        monotonic_offset_seconds=0,
        cpuset_cores=(),
    ):
        """process_name is a node id or another name passed to make_environment. A negative delay
        blocks."""
        descriptor = os.open(self.directory / f"control-{process_name}", os.O_WRONLY | os.O_CREAT)
        os.write(
            descriptor,
            struct.pack(
                "qqqqQ",
                clock_offset_seconds,
                write_delay_us,
                read_delay_us,
                monotonic_offset_seconds,
                sum(1 << core for core in cpuset_cores),
            ),
        )
        os.close(descriptor)

    def make_environment(self, process_name):
        control_path = self.directory / f"control-{process_name}"
        if not control_path.exists():
            self.set_faults(process_name)
        return {
            **os.environ,
            "LD_PRELOAD": str(self.directory / "fault_shim.so"),
            "FAULT_CONTROL_FILE": str(control_path),
            "FAULT_HOSTS_FILE": str(self.directory / "hosts"),
        }

    def spawn_process(self, process_name, *arguments, output=None):
        with open(self.directory / f"log-{process_name}", "a") as log_file:
            command = [
                *self.command_prefixes.get(process_name, ()),
                BINARY,
                *arguments,
                "--config",
                self.config,
            ]
            process = subprocess.Popen(
                list(map(str, command)),
                stderr=log_file,
                stdout=output or log_file,
                env=self.make_environment(process_name),
            )
        self.child_processes.append(process)
        return process

    def read_log(self, process_name):
        return (self.directory / f"log-{process_name}").read_text()

    def get_data_directory(self, node_id):
        return self.directory / f"data-{node_id}"

    def get_runtime_directory(self, node_id):
        return self.runtime_root / f"runtime-{node_id}"

    def start_nodes(self, *node_ids, output=None):
        self.has_run_other_release |= BINARY != CURRENT_BINARY
        for node_id in node_ids:
            self.nodes[node_id] = self.spawn_process(
                node_id,
                "server",
                "--node-id",
                node_id,
                "--data-directory",
                self.get_data_directory(node_id),
                "--runtime-directory",
                self.get_runtime_directory(node_id),
                output=output,
            )

    def start_additional_node(self, node_id):
        self.addresses[node_id] = f"127.0.0.1:{BASE_PORT + node_id}"
        self.write_config()
        self.start_nodes(node_id)
        time.sleep(1)

    def pause_nodes(self, *node_ids, duration_seconds):
        for node_id in node_ids:
            self.nodes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(duration_seconds)
        for node_id in node_ids:
            self.nodes[node_id].send_signal(signal.SIGCONT)

    def stop_nodes(self, *node_ids, signal_number=signal.SIGKILL):
        for node_id in node_ids:
            self.nodes[node_id].send_signal(signal_number)
        for node_id in node_ids:
            self.nodes[node_id].wait()

    def clear_runtime_directory(self, node_id):
        """Has the effect of a reboot on a stopped node."""
        shutil.rmtree(self.get_runtime_directory(node_id))

    def vouch_for_disks(self):
        """Does what an operator must after a reboot of sole replicas."""
        arguments = ["shard", "vouch", "--all", "--disk-is-current", "--former-machine-is-reset"]
        assert wait_until(lambda: self.run_command(*arguments).returncode == 0, 60)

    def add_cluster_id(self):
        """The step of docs/upgrade.md for a configuration of release 0.1.0 or 0.2.0."""
        if self.has_run_other_release and "cluster_id" not in self.config.read_text():
            output = self.run_program("status", "--json").stdout
            if output and int(cluster_id := json.loads(output)["cluster_id"], 16) > 1:
                self.config.write_text(f'cluster_id = "{cluster_id}"\n{self.config.read_text()}')

    def run_command(self, *arguments, **options):
        result = self.run_program(*arguments, **options)
        if BINARY == CURRENT_BINARY:
            self.add_cluster_id()
        return result

    def run_program(self, *arguments, process_name="command", timeout_seconds=60):
        return subprocess.run(
            [BINARY, *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
            env={**self.make_environment(process_name), "TANDEMKV_CONFIG": str(self.config)},
        )

    def require_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        assert (
            result.returncode == 0
        ), f"{arguments} exited with {result.returncode}: {result.stderr}"
        return result.stdout.strip()

    def time_command(self, *arguments, timeout_seconds):
        """Returns the duration in seconds, or None if the command failed or exceeded
        timeout_seconds."""
        start_time = time.monotonic()
        try:
            result = self.run_command(*arguments, timeout_seconds=timeout_seconds)
        except subprocess.TimeoutExpired:
            return None
        print(result.stderr[-500:], end="", file=sys.stderr)
        return round(time.monotonic() - start_time, 1) if result.returncode == 0 else None

    def write_accounts(self, account_count, value_bytes=30000):
        """Sets the field "save" of the records player:0, player:1, ... to incompressible values."""

        def write_account(index):
            return try_request(
                client, Request().set_field(f"player:{index}", "save", os.urandom(value_bytes))
            )

        with Client(self.config, default_timeout=30) as client, ThreadPoolExecutor(20) as pool:
            counts = count_outcomes(pool.map(write_account, range(account_count)))
        assert counts == {"ok": account_count}, counts

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def get_leader_count(self, node_id):
        return sum(shard["leader"] == node_id for shard in self.get_status()["shards"])

    def is_healthy(self):
        return self.run_command("status", "--check").returncode == 0

    def require_health(self):
        assert wait_until(self.is_healthy, 40), self.run_command("status").stdout

    def start_cluster(self):
        """Returns when the cluster is healthy and every founder leads a shard."""
        is_new = not any(self.get_data_directory(node_id).exists() for node_id in self.founder_ids)
        self.start_nodes(*self.founder_ids)
        if is_new:
            self.run_command("cluster", "create")  # 701bbb9 lacks the command, and needs none.
        self.require_health()
        assert wait_until(
            lambda: all(map(self.get_leader_count, self.founder_ids)), 30
        ), "a founder leads no shard"
