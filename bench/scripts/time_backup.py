#!/usr/bin/env python3
"""Times backups of cold accounts, the latency of players beside them, and a restore."""

import argparse
import concurrent.futures
import os
import tempfile
import threading
import time
from pathlib import Path

import harness
from machine_counters import read_machine_counters

# The timed commands get the last two cores, which stand for another machine.
CORES = sorted(os.sched_getaffinity(0))


def time_command(program: Path, cluster: harness.LocalCluster, *arguments: object) -> None:
    start_time = time.monotonic()
    with harness.restrict_cores(CORES[-2:]):
        harness.run_command([program, *arguments, "--config", cluster.get_config_path()])
    print(f"{time.monotonic() - start_time:.2f} s:", *arguments, flush=True)


def read_stolen_seconds() -> float:
    return read_machine_counters(Path("/"))["steal_seconds"]


def run_players(cluster: harness.LocalCluster, command: list[object], path: Path | None) -> None:
    """With a path, backups follow each other for the whole run."""
    has_ended = threading.Event()
    stolen_seconds = read_stolen_seconds()

    def repeat_backups() -> None:
        while path and not has_ended.is_set():
            path.unlink(missing_ok=True)
            time_command(cluster.options.bin_directory / "tandemkv", cluster, "backup", path)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        backups = pool.submit(repeat_backups)
        try:
            report = harness.run_benchmark(command)
        finally:
            has_ended.set()
        backups.result()
    login = next(row for name, row in report["steps"].items() if name.startswith("change_player.1"))
    print("beside backups:" if path else "alone:", harness.format_summary(report),
          f"login p99 {login['p99_us']} us,",
          f"stolen CPU time {read_stolen_seconds() - stolen_seconds:.1f} s", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--accounts", type=int, default=100000, help="of 31 KB each")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--backup-directory", default="/dev/shm",
                        help="stands for the disk of another machine")
    parser.set_defaults(nodes=3, shards=8)
    options, benchmark_arguments = parser.parse_known_args()
    os.sched_setaffinity(0, CORES[:-2])
    program = options.bin_directory / "tandemkv"
    with tempfile.TemporaryDirectory(dir=options.backup_directory) as directory:
        path = Path(directory) / "backup"
        with harness.start_cluster(options) as cluster:
            command = [*cluster.get_benchmark_command(), "--workload",
                       harness.WORKLOAD_DIRECTORY / "deployment.toml", "--sessions=10000",
                       "--rate=18000", "--duration=12", "--set=warmup_seconds=2",
                       "--set=client_count=100", f"--set=player.account_count={options.accounts}",
                       *benchmark_arguments]
            for _ in range(options.rounds):
                run_players(cluster, command, None)
                run_players(cluster, command, path)
            print(f"the backup has {path.stat().st_size / 1e9:.2f} GB")
            time_command(program, cluster, "scan", "--limit=100000")
        with harness.start_cluster(options) as cluster:
            time_command(program, cluster, "restore", path)
    return 0


if __name__ == "__main__":
    harness.run_main(main)
