"""Starts a local TandemKV cluster and runs the benchmark against it."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
WORKLOAD_DIRECTORY = REPOSITORY_DIRECTORY / "bench" / "workloads"

Report = dict[str, Any]


def add_cluster_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY_DIRECTORY / "build/bin")
    parser.add_argument(
        "--temporary-directory", type=Path, help="on the disk under test; default: the system's")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--base-port", type=int, default=7400)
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


def run_benchmark(command: Sequence[object]) -> Report:
    """Returns the JSON report. Raises RuntimeError if an answer was wrong."""
    report: Report = json.loads(run_command([*command, "--json"], accepted_statuses=(0, 1)))
    if report["violation_count"] > 0:
        raise RuntimeError(f"violation_count={report['violation_count']}: {report['violations']}")
    return report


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

    def run_tandemkv(self, *arguments: object, accepted_statuses: Sequence[int] = (0,)) -> str:
        return run_command([self.options.bin_directory / "tandemkv", *arguments], accepted_statuses)

    def start_nodes(self) -> None:
        """Starts the nodes that are not running, and waits until every shard serves."""
        self.run_tandemkv(
            "cluster", "start", "--data-directory", self.directory, "--nodes", self.options.nodes,
            "--shards", self.options.shards, "--base-port", self.options.base_port,
            *(f"--set={assignment}" for assignment in self.options.cluster_set))

    def get_config_path(self) -> Path:
        return self.directory / "cluster.toml"

    def get_benchmark_command(self) -> list[object]:
        return [self.options.bin_directory / "tandemkv-bench", "--config", self.get_config_path()]

    def find_leader(self, shard: int) -> int:
        status = json.loads(self.run_tandemkv(
            "status", "--config", self.get_config_path(), "--json", accepted_statuses=(0, 1)))
        return int(status["shards"][shard]["leader"])

    def send_signal(self, node_id: int, signal_number: int) -> None:
        os.kill(int((self.directory / f"node-{node_id}" / "pid").read_text()), signal_number)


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
    command = [str(argument) for argument in [*cluster.get_benchmark_command(), *arguments]]
    is_injected = False
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            for line in process.stderr or ():
                print(line, end="", file=sys.stderr)
                if not is_injected and line.startswith(f"measuring phase {failure.phase_name}"):
                    is_injected = True
                    inject_failure(cluster, failure)
            process.wait()
        finally:
            process.kill()
    if process.returncode == 0 and not is_injected:
        raise RuntimeError(f"the workload has no phase {failure.phase_name!r}")
    return process.returncode
