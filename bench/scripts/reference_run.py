#!/usr/bin/env python3
"""Runs the main job with all threads of all nodes confined to a few cores, and prints its costs.

Further arguments go to tandemkv-bench. Exits with 1 if a latency limit is missed or an operation
fails. For a run on tmpfs, pass --temporary-directory /dev/shm.
"""

import argparse
import contextlib
import math
import os
import re
import shutil
import statistics
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterator, Sequence

import disk_control
import harness
from machine_counters import (
    Counters, read_machine_counters, read_thread_counters, subtract_counters)

METRICS_PORT_OFFSET = 100
LEADER_RETURN_DELAY_SECONDS = 5
TOTAL_MEMORY_GIBIBYTES = 80
# Below the default of tandemkv-bench, at which a generator thread saturates on a slow host.
OPERATIONS_PER_GENERATOR_THREAD = 90_000
# The defaults of each shape's options, and its arguments for tandemkv-bench.
SHAPES: dict[str, tuple[dict[str, int], list[str]]] = {
    "reference": ({"server_cores": 12, "shards": 400, "rate": 900_000}, []),
    "dense": ({"server_cores": 10, "shards": 40, "rate": 90_000, "threads": 8},
              ["--sessions=200000", "--set=client_count=2000"]),
    "small": ({"server_cores": 10, "shards": 5, "rate": 11_250, "threads": 1},
              ["--sessions=25000", "--set=client_count=2000"]),
}


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--shape", choices=SHAPES, default="reference",
                        help="sets the defaults of the other options")
    parser.add_argument("--server-cores", type=int)
    parser.add_argument("--rate", type=int, help="operations per second")
    parser.add_argument("--threads", type=int, help="of the generator")
    parser.add_argument("--duration", type=float, default=180, help="seconds")
    parser.add_argument("--workload", default=harness.WORKLOAD_DIRECTORY / "peak.toml")
    parser.add_argument(
        "--control-seconds", type=float, default=0,
        help="afterwards, runs plain writers with the same bytes and syncs for this long")
    defaults, shape_arguments = SHAPES[parser.parse_known_args()[0].shape]
    parser.set_defaults(**defaults)
    options, benchmark_arguments = parser.parse_known_args()
    options.threads = options.threads or math.ceil(options.rate / OPERATIONS_PER_GENERATOR_THREAD)
    if not 0 < options.server_cores < len(os.sched_getaffinity(0)):
        parser.error(f"--server-cores={options.server_cores} must be positive, and leave a core"
                     " for the generator")
    options.cluster_set.insert(
        0, f"settings.memory_bytes={TOTAL_MEMORY_GIBIBYTES * 1024 // options.nodes}MiB")
    return options, shape_arguments + benchmark_arguments


@contextlib.contextmanager
def start_monitored_cluster(options: argparse.Namespace) -> Iterator[harness.LocalCluster]:
    """Starts a cluster whose nodes have a metrics_address, which `cluster start` does not set."""
    with harness.start_cluster(options) as cluster:
        cluster.run_tandemkv("cluster", "stop", "--data-directory", cluster.directory)
        path = cluster.get_config_path()
        text = re.sub(r"(?m)^metrics_address = .*\n", "", path.read_text())
        path.write_text(re.sub(
            r"""(?m)^address = ["'](.*):(\d+)["'].*$""",
            lambda match: f'{match[0]}\nmetrics_address = '
                          f'"{match[1]}:{int(match[2]) + METRICS_PORT_OFFSET}"', text))
        cluster.start_nodes()
        wait_until_leaders_settle(options)
        yield cluster


def read_metrics(port: int) -> dict[str, float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{port}/metrics", timeout=30) as response:
        samples = re.findall(r"(?m)^tandemkv_(\S+) (\S+)$", response.read().decode())
    return {name: float(value) for name, value in samples}


def wait_until_leaders_settle(options: argparse.Namespace) -> None:
    """After a restart, the first nodes lead most shards until leader_return_delay has passed."""
    time.sleep(LEADER_RETURN_DELAY_SECONDS)
    first_port = options.base_port + METRICS_PORT_OFFSET
    previous_count, election_count = -1.0, 0.0
    while election_count != previous_count:
        time.sleep(0.5)
        previous_count, election_count = election_count, sum(
            read_metrics(first_port + index)["elections_total"] for index in range(options.nodes))


def read_counters(cluster: harness.LocalCluster) -> Counters:
    options = cluster.options
    counters: Counters = defaultdict(float, seconds=time.monotonic())
    counters |= read_machine_counters(cluster.directory)
    counters |= read_thread_counters(map(cluster.get_process_id, range(1, options.nodes + 1)))
    for index in range(options.nodes):
        metrics = read_metrics(options.base_port + METRICS_PORT_OFFSET + index)
        counters[f"checkpoints/{index}"] = metrics["checkpoints_total"]
        counters["syncs"] += metrics["wal_sync_seconds_count"]
    return counters


def select_counters(counters: Counters, prefix: str) -> dict[str, float]:
    """Returns the counters whose names start with prefix, without it, in descending order."""
    return {name.removeprefix(prefix): counters[name]
            for name in sorted(counters, key=lambda name: -counters[name])
            if name.startswith(prefix)}


def print_costs(report: harness.Report, usage: Counters) -> None:
    seconds = usage["seconds"]
    operation_count = max(report["completed_ops_per_second"] * seconds, 1)
    for title, prefix in (("CPU", "cpu/"), ("waiting for a core", "wait/")):
        costs = {name: 1e6 * value / operation_count
                 for name, value in select_counters(usage, prefix).items()}
        print(f"{title}, us/op: {sum(costs.values()):.2f} =",
              ", ".join(f"{name} {cost:.2f}" for name, cost in costs.items() if cost >= 0.02))
    print(f"disk {usage['disk_bytes'] / operation_count:.0f} B/op"
          f" (WAL {usage['bytes/wal-commit'] / operation_count:.0f}),"
          f" {usage['syncs'] / seconds:.0f} syncs/s, sync p99 {report['fsync_p99_us']} us;"
          f" {usage['packets'] / operation_count:.2f} packets/op;"
          f" checkpoints per node >= {min(select_counters(usage, 'checkpoints/').values()):.0f}")
    print(f"steal {usage['steal_seconds'] / seconds:.2f} cores;"
          f" generator {report['client_cpu_seconds'] / report['duration_seconds']:.1f} cores,"
          f" delay p99 {report['generator_delay_p99_us']} us;"
          f" resident {report['peak_server_resident_bytes'] / 1e9:.1f} GB;"
          f" fast path {report['fast_path_ratio']:.1%}; audit {report['audit_scope']}")


def print_intervals(report: harness.Report) -> None:
    for path, limit_us in harness.P99_LIMITS_US.items():
        intervals = sorted(((row[f"{path}_p99_us"], row["time_seconds"])
                            for row in report["timeline"]), reverse=True)
        miss_share = statistics.mean(p99_us > limit_us for p99_us, _ in intervals)
        print(f"{path} p99 per 100 ms: median {intervals[len(intervals) // 2][0]} us,"
              f" {miss_share:.0%} above the limit, worst",
              " ".join(f"{p99_us}@{seconds:.1f}s" for p99_us, seconds in intervals[:4]))


def print_disk_control(options: argparse.Namespace, usage: Counters, file_bytes: int) -> None:
    seconds, wal_bytes = usage["seconds"], usage["bytes/wal-commit"]
    latencies = disk_control.measure_sync_latencies(
        options.temporary_directory, options.nodes, usage["syncs"] / seconds, wal_bytes / seconds,
        (usage["disk_bytes"] - wal_bytes) / seconds, file_bytes, options.control_seconds)
    print("plain writers: sync p50/p99/p99.9, us:", "/".join(
        f"{1e6 * latencies[int(share * len(latencies))]:.0f}" for share in (0.5, 0.99, 0.999)))


def run_workload(cluster: harness.LocalCluster,
                 arguments: Sequence[str]) -> tuple[harness.Report, Counters]:
    """Returns the report, and the growth of the counters during the measured window."""
    options = cluster.options
    samples = []

    def sample_window() -> None:
        samples.append(read_counters(cluster))
        time.sleep(max(samples[0]["seconds"] + options.duration - time.monotonic(), 0))
        samples.append(read_counters(cluster))

    cores = sorted(os.sched_getaffinity(0))
    report = harness.run_benchmark(
        [*cluster.get_benchmark_command(), "--workload", options.workload, "--rate", options.rate,
         "--duration", options.duration, "--first-core", cores[0],
         "--threads", options.threads, *arguments],
        {"": sample_window})
    return report, subtract_counters(samples[1], samples[0])


def main() -> int:
    options, benchmark_arguments = parse_options()
    cores = sorted(os.sched_getaffinity(0))
    # The nodes get the last cores, and with them the interrupts of a disk with one queue.
    server_cores, generator_cores = cores[-options.server_cores:], cores[:-options.server_cores]
    with harness.restrict_cores(server_cores):
        with start_monitored_cluster(options) as cluster, harness.restrict_cores(generator_cores):
            free_bytes = shutil.disk_usage(cluster.directory).free
            report, usage = run_workload(cluster, benchmark_arguments)
            used_bytes = free_bytes - shutil.disk_usage(cluster.directory).free
        print(f"{options.nodes} nodes on {options.server_cores} cores for {options.duration:g} s,"
              f" {used_bytes / 1e9:.1f} GB of files")
        print(harness.format_summary(report),
              *(f"{code}={error['count']}" for code, error in report["errors"].items()))
        if notifications := report.get("notifications"):
            print("notifications:", *(f"{key} {value:.0f}" for key, value in notifications.items()))
        if commits := report["steps"].get("time_commit.1"):
            print(f"commit p50/p99 {commits['p50_us']}/{commits['p99_us']} us")
        print_costs(report, usage)
        print_intervals(report)
        if options.control_seconds > 0:
            print_disk_control(options, usage, used_bytes)
    return int(report["failed_operation_count"] > 0 or any(
        report[f"{path}_p99_us"] > limit_us for path, limit_us in harness.P99_LIMITS_US.items()))


if __name__ == "__main__":
    harness.run_main(main)
