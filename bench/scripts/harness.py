"""Starts a local TandemKV cluster and runs the benchmark against it."""

import argparse
import contextlib
import io
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
WORKLOAD_DIRECTORY = REPOSITORY_DIRECTORY / "bench" / "workloads"

P99_LIMITS_US = {"causal": 1000, "strong": 5000}  # Of the main job.

Report = dict[str, Any]
# Functions that run when the benchmark starts a phase, by a prefix of the phase's name.
PhaseActions = Mapping[str, Callable[[], object]]


def add_cluster_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY_DIRECTORY / "build/bin")
    parser.add_argument(
        "--temporary-directory", type=Path, help="on the disk under test; default: the system's")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument(
        "--pin-cores", action="store_true",
        help="pins the event loops and then the generator threads to the first cores, and confines"
        " the nodes' other threads to the last three eighths")
    parser.add_argument(
        "--cluster-set", action="append", default=[], metavar="KEY=VALUE",
        help="passed to `tandemkv cluster start --set`")


def run_main(main: Callable[[], int]) -> None:
    """Exits with the status of main. Servers are also stopped after an error or SIGTERM."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
    except (OSError, RuntimeError, subprocess.SubprocessError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)


def run_command(command: Sequence[object], accepted_statuses: Sequence[int] = (0,)) -> str:
    """Returns the standard output of command."""
    arguments = [str(argument) for argument in command]
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if result.returncode not in accepted_statuses:
        raise RuntimeError(
            f"{' '.join(arguments)} exited with status {result.returncode}:\n{result.stderr}")
    return result.stdout


@contextlib.contextmanager
def restrict_cores(cores: Sequence[int]) -> Iterator[None]:
    """Processes that start within the context run only on cores."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def list_background_cores(options: argparse.Namespace) -> list[int]:
    cores = sorted(os.sched_getaffinity(0))
    return cores[len(cores) * 5 // 8:] if options.pin_cores else cores


def run_phases(command: Sequence[object], actions: PhaseActions, output: IO[str] | None,
               log: IO[str]) -> int:
    """Runs the benchmark, copies its standard error to log, and returns its exit status."""
    pending_actions = dict(actions)
    with subprocess.Popen([str(argument) for argument in command], stdout=output,
                          stderr=subprocess.PIPE, text=True) as process:
        try:
            for line in process.stderr or ():
                log.write(line)
                for name in list(pending_actions):
                    if line.startswith(f"measuring phase {name}"):
                        pending_actions.pop(name)()
            process.wait()
        finally:
            process.kill()
    if process.returncode == 0 and pending_actions:
        raise RuntimeError(f"the workload lacks the phases {list(pending_actions)}")
    return process.returncode


def run_benchmark(command: Sequence[object], actions: PhaseActions | None = None) -> Report:
    """Returns the JSON report. Raises RuntimeError if an answer was wrong."""
    log = io.StringIO()
    with tempfile.TemporaryFile("w+") as output:
        status = run_phases([*command, "--json"], actions or {}, output, log)
        if status not in (0, 1):
            raise RuntimeError(f"{command[0]} exited with status {status}:\n{log.getvalue()}")
        output.seek(0)
        report: Report = json.load(output)
    if report["violation_count"] > 0:
        raise RuntimeError(f"violation_count={report['violation_count']}: {report['violations']}")
    return report


def get_peak_mebibytes(process_id: int) -> int:
    """Returns the highest resident memory of the process since its start."""
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def format_summary(report: Report) -> str:
    return (
        f"offered {report['offered_ops_per_second']:9.0f}/s"
        f"  completed {report['completed_ops_per_second']:9.0f}/s"
        f"  per core-second {report['ops_per_server_core_second']:7.0f}"
        f"  causal p50/p99 {report['causal_p50_us']}/{report['causal_p99_us']} us"
        f"  strong p50/p99 {report['strong_p50_us']}/{report['strong_p99_us']} us"
        f"  failed {report['failed_operation_count']}")


@dataclass
class LocalCluster:
    options: argparse.Namespace
    directory: Path
    killed_nodes: set[int] = field(default_factory=set)

    def run_tandemkv(self, *arguments: object, accepted_statuses: Sequence[int] = (0,)) -> str:
        return run_command([self.options.bin_directory / "tandemkv", *arguments], accepted_statuses)

    def start_nodes(self) -> None:
        """Starts the nodes that are not running, and waits until every shard serves."""
        options = self.options
        with restrict_cores(list_background_cores(options)):
            self.run_tandemkv(
                "cluster", "start", "--data-directory", self.directory, "--nodes", options.nodes,
                "--shards", options.shards, "--base-port", options.base_port,
                *(["--tls"] if options.tls else []),
                *(["--first-loop-core=0"] if options.pin_cores else []),
                *(f"--set={assignment}" for assignment in options.cluster_set))

    def import_python_client(self) -> Any:
        """Returns the package of this checkout, with the library of the cluster's build."""
        os.environ["TANDEMKV_LIBRARY"] = str(
            self.options.bin_directory.parent / "lib" / "libtandemkv.so")
        if "tandemkv" not in sys.modules:
            sys.path.insert(0, str(REPOSITORY_DIRECTORY / "clients" / "python"))
        return __import__("tandemkv")

    def get_config_path(self) -> Path:
        return self.directory / "cluster.toml"

    def get_benchmark_command(self, core_offset: int = 0) -> list[object]:
        first_core = self.options.nodes + core_offset
        return [self.options.bin_directory / "tandemkv-bench", "--config", self.get_config_path(),
                *([f"--first-core={first_core}"] if self.options.pin_cores else [])]

    def get_shard_statuses(self) -> list[Report]:
        return list(json.loads(self.run_tandemkv(
            "status", "--config", self.get_config_path(), "--json",
            accepted_statuses=(0, 1)))["shards"])

    def find_leader(self, shard: int) -> int:
        return int(self.get_shard_statuses()[shard]["leader"])

    def get_process_id(self, node_id: int) -> int:
        return int((self.directory / f"node-{node_id}" / "pid").read_text())

    def get_cpu_seconds(self) -> float:
        """Returns the CPU time of the current threads of all nodes."""
        return sum(
            int(path.read_text().split()[0]) for node_id in range(1, self.options.nodes + 1)
            for path in Path(f"/proc/{self.get_process_id(node_id)}").glob("task/*/schedstat")
        ) / 1e9

    def get_peak_mebibytes(self) -> int:
        """Returns the highest resident memory of any running node."""
        return max(get_peak_mebibytes(self.get_process_id(node_id))
                   for node_id in range(1, self.options.nodes + 1))

    def send_signal(self, node_id: int, signal_number: int) -> None:
        os.kill(self.get_process_id(node_id), signal_number)

    def kill_node(self, node_id: int) -> None:
        self.send_signal(node_id, signal.SIGKILL)
        self.killed_nodes.add(node_id)


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory(prefix="tandemkv-", dir=options.temporary_directory) as path:
        cluster = LocalCluster(options, Path(path))
        try:
            cluster.start_nodes()
            yield cluster
        finally:
            if cluster.get_config_path().exists():
                cluster.run_tandemkv("cluster", "stop", "--data-directory", path)


@contextlib.contextmanager
def start_delayed_cluster(options: argparse.Namespace,
                          round_trip_us: int) -> Iterator[LocalCluster]:
    """Starts a cluster whose configured addresses are those of a relay with the given delay."""
    with contextlib.ExitStack() as stack:
        def start_process(name: str, *arguments: object) -> None:
            process = stack.enter_context(subprocess.Popen(
                [options.bin_directory / name, *map(str, arguments)], stdout=subprocess.DEVNULL))
            stack.callback(process.kill)

        cluster = stack.enter_context(start_cluster(options))
        cluster.run_tandemkv("cluster", "stop", "--data-directory", cluster.directory)
        ports = range(options.base_port, options.base_port + options.nodes)
        for node_id, port in enumerate(ports, start=1):
            start_process(
                "tandemkv", "server", "--config", cluster.get_config_path(), "--node-id", node_id,
                "--data-directory", cluster.directory / f"node-{node_id}" / "data",
                "--listen-address", f"127.0.0.1:{port + options.nodes}")
        start_process("tandemkv-relay", "--round-trip-us", round_trip_us,
                      "--target-offset", options.nodes, "--ports", *ports)
        time.sleep(1)  # Nodes must hold their directories, or start_nodes would start them again.
        cluster.start_nodes()
        yield cluster


@dataclass
class Failure:
    """Stops the leader of shard 0, delay_seconds after the start of a phase."""

    phase_name: str = ""  # Empty: the first phase.
    delay_seconds: float = 3
    down_seconds: float = 3
    is_silent: bool = False  # SIGSTOP instead of SIGKILL.


def inject_failure(cluster: LocalCluster, failure: Failure) -> None:
    failure_time = time.monotonic() + failure.delay_seconds
    node_id = cluster.find_leader(0)
    time.sleep(max(failure_time - time.monotonic(), 0))
    signal_number = signal.SIGSTOP if failure.is_silent else signal.SIGKILL
    cluster.send_signal(node_id, signal_number)
    print(f"sent {signal_number.name} to node {node_id}, the leader of shard 0", file=sys.stderr)
    try:
        time.sleep(failure.down_seconds)
    finally:
        if failure.is_silent:
            cluster.send_signal(node_id, signal.SIGCONT)
    cluster.start_nodes()
    print(f"node {node_id} is running again", file=sys.stderr)


def run_with_failure(cluster: LocalCluster, arguments: Sequence[object], failure: Failure) -> int:
    """Runs the benchmark, whose report goes to standard output. Returns its exit status."""
    return run_phases([*cluster.get_benchmark_command(), *arguments],
                      {failure.phase_name: lambda: inject_failure(cluster, failure)},
                      None, sys.stderr)
