"""Node processes that a scenario can kill, pause and restart."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import IO, Any

from network import Network, RoutedNetwork

NODE_IDS = [1, 2, 3, 4, 5]
SPARE_NODE_IDS = [6, 7]
SHARD_COUNT = 16
RECOVERY_TIMEOUT_SECONDS = 90
Json = dict[str, Any]


class ScenarioError(Exception):
    """The system broke a promise, or the scenario did not reach its intended state."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise ScenarioError(message)


def wait_until(condition: Callable[[], object], description: str,
               timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        require_condition(time.monotonic() < deadline,
                          f"timeout_seconds={timeout_seconds} passed before {description}")
        time.sleep(0.05)


def start_process(command: list[str], stdout: IO[str], stderr: IO[str]) -> subprocess.Popen[bytes]:
    """The process is killed when this one dies."""
    return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command],
                            stdout=stdout, stderr=stderr)


class Cluster:
    def __init__(self, bin_directory: Path, directory: Path,
                 network: Network, settings: Json) -> None:
        self.bin_directory = bin_directory
        self.program = bin_directory / "tandemkv"  # Of later nodes and commands.
        self.directory = directory
        self.network = network
        self.runtime_root = tempfile.TemporaryDirectory(prefix="tandemkv-faults-", dir="/dev/shm")
        self.config_path = directory / "cluster.toml"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.environments: dict[int, list[str]] = {}  # NAME=VALUE, by node id.
        lines = [f'name = "faults-{os.getpid()}"', f"shard_count = {SHARD_COUNT}",
                 f"trusted_network = {json.dumps(isinstance(network, RoutedNetwork))}",
                 "[settings]", *(f"{key} = {json.dumps(value)}" for key, value in settings.items())]
        self.config_path.write_text("\n".join(lines) + "\n")
        self.member_ids: list[int] = []
        for node_id in NODE_IDS:
            self.declare_node(node_id)

    def declare_node(self, node_id: int) -> None:
        self.member_ids.append(node_id)
        with self.config_path.open("a") as config:
            config.write(f"[[nodes]]\nid = {node_id}\nfounder = {json.dumps(node_id in NODE_IDS)}\n"
                         f'metrics_address = "{self.get_metrics_address(node_id)}"\n'
                         f'address = "{self.network.addresses[node_id]}"\n')

    def get_metrics_address(self, node_id: int) -> str:
        return f"{self.network.addresses[node_id].partition(':')[0]}:{9400 + node_id}"

    def log_event(self, text: str) -> None:
        """Appends to events.log, with the wall time of node logs and the time of the history."""
        with (self.directory / "events.log").open("a") as log:
            print(f"{time.strftime('%T')}.{time.time_ns() // 10**6 % 1000:03}",
                  time.monotonic_ns(), text, file=log)

    def get_path(self, node_id: int, name: str) -> Path:
        parent = Path(self.runtime_root.name) if name == "runtime" else self.directory
        return parent / f"node-{node_id}.{name}"

    def start_nodes(self, node_ids: Iterable[int]) -> None:
        for node_id in node_ids:
            self.log_event(f"start node {node_id}")
            with self.get_path(node_id, "log").open("a") as log:
                self.processes[node_id] = start_process([
                    *self.network.get_command_prefix(node_id),
                    "env", *self.environments.get(node_id, []), str(self.program),
                    "server", f"--config={self.config_path}", f"--node-id={node_id}",
                    f"--data-directory={self.get_path(node_id, 'data')}",
                    f"--runtime-directory={self.get_path(node_id, 'runtime')}"], log, log)

    def send_signal(self, node_ids: list[int], signal_number: signal.Signals) -> None:
        self.check_processes()
        self.log_event(f"{signal_number.name} to nodes {node_ids}")
        for node_id in node_ids:
            self.processes[node_id].send_signal(signal_number)

    def stop_nodes(self, node_ids: list[int],
                   signal_number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(node_ids, signal_number)
        for node_id in node_ids:
            exit_code = self.processes[node_id].wait(RECOVERY_TIMEOUT_SECONDS)
            del self.processes[node_id]
            require_condition(exit_code == 0 or signal_number == signal.SIGKILL,
                              f"node {node_id} stopped with exit_code={exit_code}")

    def pause_nodes(self, node_ids: list[int]) -> None:
        self.send_signal(node_ids, signal.SIGSTOP)
        for node_id in node_ids:
            os.waitid(os.P_PID, self.processes[node_id].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def delete_files(self, node_ids: list[int], name: str) -> None:
        """Deletes the "data" directories, or the "runtime" directories as a reboot does."""
        self.log_event(f"delete the {name} directories of nodes {node_ids}")
        for node_id in node_ids:
            shutil.rmtree(self.get_path(node_id, name))

    def check_processes(self) -> None:
        for node_id, process in self.processes.items():
            require_condition(process.poll() is None,
                              f"node {node_id} exited by itself with code {process.returncode}")

    def kill_processes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def run_command(self, *arguments: str, timeout_seconds: float | None = RECOVERY_TIMEOUT_SECONDS
                    ) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.program, *arguments, f"--config={self.config_path}"],
                              capture_output=True, text=True, timeout=timeout_seconds)

    def export_backup(self, path: Path) -> list[Json]:
        output = subprocess.check_output([self.program, "export", f"--backup={path}"],
                                         stderr=subprocess.DEVNULL)
        return [json.loads(line) for line in output.splitlines()]

    def get_output(self, *arguments: str) -> str:
        result = self.run_command(*arguments)
        require_condition(result.returncode == 0,
                          f"tandemkv {' '.join(arguments)} failed: {result.stdout}{result.stderr}")
        return result.stdout.strip()

    def get_shards(self) -> list[Json]:
        shards: list[Json] = json.loads(self.get_output("status", "--json"))["shards"]
        return shards

    def sum_terms(self) -> int:
        status = json.loads(self.get_output("status", "--json"))
        return sum(shard["term"] for shard in [*status["shards"], status["metadata_shard"]])

    def is_healthy(self) -> bool:
        self.check_processes()
        status = self.run_command("status", "--check")
        (self.directory / "last_status.txt").write_text(status.stdout + status.stderr)
        return status.returncode == 0

    def wait_until_healthy(self) -> None:
        wait_until(self.is_healthy, "the cluster was healthy (see last_status.txt)")
        self.log_event("healthy")
