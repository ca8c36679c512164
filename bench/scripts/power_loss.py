#!/usr/bin/env python3
"""Times the recovery from a power loss of all nodes, two of which had been down for a minute."""

import argparse
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness

MAX_SERVICE_SECONDS = 3
CATCH_UP_TIMEOUT_SECONDS = 120


def run_load_until_power_loss(cluster: harness.LocalCluster, options: argparse.Namespace) -> None:
    command = [*cluster.get_benchmark_command(), "--workload",
               harness.WORKLOAD_DIRECTORY / "peak.toml", "--rate", options.rate,
               "--sessions", options.sessions, "--duration", options.down_seconds + 60]
    with subprocess.Popen([str(argument) for argument in command], stdout=subprocess.DEVNULL,
                          stderr=subprocess.PIPE, text=True) as load:
        try:
            if not any(line.startswith("measuring phase") for line in load.stderr or ()):
                raise RuntimeError("the benchmark exited before its first phase")
            for node_id in range(1, options.nodes + 1):
                cluster.send_signal(node_id, signal.SIGKILL)
                time.sleep(options.down_seconds if node_id == 2 else 0)
        finally:
            load.kill()
    time.sleep(2)  # A killed node keeps its lock until the kernel has freed its memory.


def wait_for_shards(cluster: harness.LocalCluster, start_time: float,
                    is_ready: Callable[[harness.Report], bool]) -> float:
    """Returns the seconds from start_time until every shard is ready."""
    while time.monotonic() - start_time < CATCH_UP_TIMEOUT_SECONDS:
        try:
            if all(map(is_ready, cluster.get_shard_statuses())):
                return time.monotonic() - start_time
        except ValueError:
            pass  # No node listens yet, so `status` prints no JSON.
        time.sleep(0.05)
    raise RuntimeError(f"some shards were not ready after {CATCH_UP_TIMEOUT_SECONDS} s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--rate", type=int, default=100000)
    parser.add_argument("--sessions", type=int, default=200000)
    parser.add_argument("--down-seconds", type=float, default=60)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tandemkv-", dir="/dev/shm") as runtime_directory:
        os.environ["TANDEMKV_RUNTIME_DIRECTORY"] = runtime_directory
        with harness.start_cluster(options) as cluster, ThreadPoolExecutor() as executor:
            run_load_until_power_loss(cluster, options)
            for marker in Path(runtime_directory).iterdir():
                marker.unlink()
            wal_bytes = max(sum(path.stat().st_size for path in directory.iterdir())
                            for directory in cluster.directory.glob("node-*/data/wal"))
            start_time = time.monotonic()
            start = executor.submit(cluster.start_nodes)
            service_seconds = wait_for_shards(
                cluster, start_time, lambda shard: shard["is_available"])
            catch_up_seconds = wait_for_shards(
                cluster, start_time, lambda shard: not shard["problem"])
            start.result()
            snapshot_count = sum(path.read_text().count("sends a snapshot")
                                 for path in cluster.directory.glob("node-*/log"))
    print(f"largest WAL, with retained segments: {wal_bytes >> 20} MiB")
    print(f"every shard served after {service_seconds:.2f} s (limit {MAX_SERVICE_SECONDS} s)")
    print(f"every replica had caught up after {catch_up_seconds:.2f} s")
    print(f"snapshots sent: {snapshot_count} (limit 0)")
    return int(service_seconds > MAX_SERVICE_SECONDS or snapshot_count > 0)


if __name__ == "__main__":
    harness.run_main(main)
