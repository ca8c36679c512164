#!/usr/bin/env python3
"""Measures the main job with all threads of all nodes confined to a few cores.

The run starts after the bulk load's checkpoints and a rest of the disk. Further arguments go to
tandemkv-bench. Exits with 1 if a latency limit is missed or an operation fails.
"""

import argparse
import contextlib
import math
import os
import re
import shutil
import statistics
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import disk_control
import echo_control
import harness
import monitored_cluster
from machine_counters import Counters, measure_peak_steal, subtract_counters

TOTAL_MEMORY_GIBIBYTES = 80
MIN_FULL_RUN_SECONDS = 180
MIN_FULL_RUN_CHECKPOINT_COUNT = 2
MAX_GENERATOR_DELAY_P99_US = 200
ECHO_PORT_OFFSET = 50
ECHO_CLIENT_COUNT = 200
# The defaults of each shape's options, and its arguments for tandemkv-bench. A generator thread
# gets at most thread_rate operations per second, which keeps its delay low.
SHAPES: dict[str, tuple[dict[str, int], list[str]]] = {
    "dense": ({"server_cores": 10, "shards": 40, "rate": 90_000, "thread_rate": 10_000},
              ["--sessions=200000", "--set=client_count=2000"]),
    "reference": ({"server_cores": 12, "shards": 400, "rate": 900_000, "thread_rate": 50_000}, []),
    "small": ({"server_cores": 10, "shards": 5, "rate": 11_250, "thread_rate": 10_000},
              ["--sessions=25000", "--set=client_count=2000"]),
}
# Checkpoints at four times the default frequency let a short window include their cost.
QUICK_SETTINGS = ["settings.checkpoint_wal_bytes=256MiB", "settings.checkpoint_interval=30s"]


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--shape", choices=SHAPES, default="reference",
                        help="sets the defaults of the other options")
    parser.add_argument("--workload", default=harness.WORKLOAD_DIRECTORY / "peak.toml")
    parser.add_argument("--server-cores", type=int)
    parser.add_argument("--rate", type=int, help="operations per second")
    parser.add_argument("--threads", type=int, help="of the generator; default: by the rate")
    parser.add_argument("--duration", type=float, default=MIN_FULL_RUN_SECONDS,
                        help="seconds of the run, or of each rate of a search")
    parser.add_argument("--rest-seconds", type=float, default=25, help="after the load")
    parser.add_argument("--tmpfs", action="store_true",
                        help="keeps the data in /dev/shm, with --wal-delay-us 250")
    parser.add_argument("--wal-delay-us", type=int, default=0, help="added to each WAL write")
    parser.add_argument(
        "--wal-stall-ms", type=int, default=0,
        help=f"of each node's WAL, once in {monitored_cluster.WAL_STALL_PERIOD_MS} ms")
    parser.add_argument("--kill-node", type=int, metavar="ID", help="before the run")
    parser.add_argument("--quick", action="store_true",
                        help="15 s with --tmpfs and frequent checkpoints, to compare costs")
    parser.add_argument("--search-cores", type=int, nargs="+", metavar="COUNT",
                        help="for each count, raises the rate in steps on one loaded cluster")
    parser.add_argument("--search-rates", type=int, nargs=2, default=[6000, 30_000],
                        metavar=("LOWEST", "HIGHEST"), help="operations per second and core")
    parser.add_argument("--search-steps", type=int, default=8)
    parser.add_argument("--metrics", metavar="REGEX",
                        help="prints the growth of the nodes' matching metrics")
    parser.add_argument("--profile", type=Path, metavar="FILE",
                        help="receives `perf record -g` of the server cores in the window")
    parser.add_argument(
        "--control-seconds", type=float, default=0,
        help="afterwards, runs plain writers with the same bytes and syncs for this long")
    parser.add_argument(
        "--echo-rate", type=int, default=0,
        help="messages per second to plain echo servers beside the run, on cores of their own")
    return parser


def parse_options(arguments: Sequence[str]) -> tuple[argparse.Namespace, list[str]]:
    parser = create_parser()
    modes = parser.parse_known_args(arguments)[0]
    defaults, shape_arguments = SHAPES[modes.shape]
    parser.set_defaults(**defaults)
    if modes.search_cores:
        parser.set_defaults(duration=10)
    if modes.quick:
        parser.set_defaults(duration=15, cluster_set=QUICK_SETTINGS)
    if modes.quick or modes.tmpfs:
        parser.set_defaults(temporary_directory=Path("/dev/shm"), wal_delay_us=250, rest_seconds=0)
    options, benchmark_arguments = parser.parse_known_args(arguments)
    for core_count in options.search_cores or [options.server_cores]:
        if not 0 < core_count < len(os.sched_getaffinity(0)):
            parser.error(f"{core_count} server cores must be positive, and leave a core for the"
                         " generator")
    if not 0 <= options.wal_stall_ms < monitored_cluster.WAL_STALL_PERIOD_MS:
        parser.error(f"--wal-stall-ms={options.wal_stall_ms} must be below"
                     f" {monitored_cluster.WAL_STALL_PERIOD_MS}")
    if options.search_steps < 2 or not 0 < options.search_rates[0] < options.search_rates[1]:
        parser.error("a search needs at least 2 --search-steps, and ascending --search-rates")
    if options.echo_rate < 0:
        parser.error(f"--echo-rate={options.echo_rate} must not be negative")
    options.cluster_set.insert(
        0, f"settings.memory_bytes={TOTAL_MEMORY_GIBIBYTES * 1024 // options.nodes}MiB")
    return options, shape_arguments + benchmark_arguments


def select_counters(counters: Counters, prefix: str) -> dict[str, float]:
    """Returns the counters whose names start with prefix, without it, in descending order."""
    return {name.removeprefix(prefix): counters[name]
            for name in sorted(counters, key=lambda name: -counters[name])
            if name.startswith(prefix)}


def print_costs(report: harness.Report, usage: Counters, core_count: int) -> None:
    seconds = usage["seconds"]
    operation_count = max(report["completed_ops_per_second"] * seconds, 1)
    for title, prefix in (("CPU", "cpu/"), ("waiting for a core", "wait/")):
        costs = {name: 1e6 * value / operation_count
                 for name, value in select_counters(usage, prefix).items()}
        print(f"{title}, us/op: {sum(costs.values()):.2f} =",
              ", ".join(f"{name} {cost:.2f}" for name, cost in costs.items() if cost >= 0.02))
    busy_seconds = core_count * seconds - usage["idle_seconds"]
    print(f"cores busy {busy_seconds / seconds:.2f} ({1e6 * busy_seconds / operation_count:.2f}"
          f" us/op); {usage['packets'] / operation_count:.2f} packets/op;"
          f" disk {usage['disk_bytes'] / operation_count:.0f} B/op,"
          f" {usage['metric/wal_sync_seconds_count'] / seconds:.0f} syncs/s,"
          f" p99 {report['fsync_p99_us']} us;"
          f" checkpoints >= {count_checkpoints(usage):.0f}, backlog {usage['backlog_ratio']:.2f}")
    print(f"{format_machine(report, usage)};"
          f" resident {report['peak_server_resident_bytes'] / 1e9:.1f} GB;"
          f" audit {report['audit_scope']}")
    shares = {"all": report["fast_path_ratio"],
              "conflict-free": report.get("conflict_free_fast_path_ratio")} | {
        name: step["fast_path_count"] / step["count"]
        for name, step in report["steps"].items() if step["fast_path_count"]}
    print("fast path:", ", ".join(
        f"{name} {share:.1%}" for name, share in shares.items() if share is not None))


def count_checkpoints(usage: Counters) -> float:
    return min(select_counters(usage, "checkpoints/").values())


def format_machine(report: harness.Report, usage: Counters) -> str:
    return (f"steal {usage['steal_seconds'] / usage['seconds']:.2f} cores"
            + (f", peak {usage['peak_steal_cores']:.2f}@{usage['peak_steal_offset_seconds']:.0f}s"
               if "peak_steal_cores" in usage else "")
            + f"; generator {report['client_cpu_seconds'] / report['duration_seconds']:.1f} cores,"
            f" delay p99 {report['generator_delay_p99_us']} us"
            + (f"; echo p99 {usage['echo_p99_us']:.0f} us" if "echo_p99_us" in usage else ""))


def print_intervals(report: harness.Report) -> None:
    for path, limit_us in harness.P99_LIMITS_US.items():
        intervals = sorted(((row[f"{path}_p99_us"], row["time_seconds"])
                            for row in report["timeline"]), reverse=True)
        miss_share = statistics.mean(p99_us > limit_us for p99_us, _ in intervals)
        print(f"{path} p99.9 {report[f'{path}_p999_us']} us;"
              f" p99 per 100 ms: median {intervals[len(intervals) // 2][0]} us,"
              f" {miss_share:.0%} above the limit, worst",
              " ".join(f"{p99_us}@{seconds:.1f}s" for p99_us, seconds in intervals[:3]))


def print_disk_control(options: argparse.Namespace, usage: Counters, file_bytes: int) -> None:
    seconds, wal_bytes = usage["seconds"], usage["bytes/wal-commit"]
    latencies = disk_control.measure_sync_latencies(
        options.temporary_directory, options.nodes,
        usage["metric/wal_sync_seconds_count"] / seconds, wal_bytes / seconds,
        (usage["disk_bytes"] - wal_bytes) / seconds, file_bytes, options.control_seconds)
    print("plain writers: sync p50/p99/p99.9, us:", "/".join(
        f"{1e6 * latencies[int(share * len(latencies))]:.0f}" for share in (0.5, 0.99, 0.999)))


@contextlib.contextmanager
def start_confined_cluster(options: argparse.Namespace,
                           core_count: int) -> Iterator[tuple[harness.LocalCluster, list[int]]]:
    """Yields the cluster and its cores. Processes that start within the context get the others."""
    cores = sorted(os.sched_getaffinity(0))
    # The nodes get the last cores, and with them the interrupts of a disk with one queue.
    server_cores, generator_cores = cores[-core_count:], cores[:-core_count]
    with harness.restrict_cores(server_cores):
        with monitored_cluster.start_monitored_cluster(options) as cluster:
            with harness.restrict_cores(generator_cores):
                yield cluster, server_cores


def start_echo_control(options: argparse.Namespace, free_cores: Sequence[int],
                       seconds: float) -> contextlib.AbstractContextManager[echo_control.EchoLoad]:
    first_port = options.base_port + ECHO_PORT_OFFSET
    return echo_control.start_echo_load(
        options.bin_directory,
        range(first_port, first_port + echo_control.count_probes(options.echo_rate)), free_cores,
        options.echo_rate, ECHO_CLIENT_COUNT, max(int(seconds) - 2, 1))


def count_generator_threads(options: argparse.Namespace, max_rate: int) -> int:
    free_core_count = (len(os.sched_getaffinity(0))
                       - 2 * echo_control.count_probes(options.echo_rate))
    return int(options.threads
               or max(min(math.ceil(max_rate / options.thread_rate), free_core_count), 1))


def create_benchmark_command(cluster: harness.LocalCluster, max_rate: int, seconds: float,
                             arguments: Sequence[object]) -> list[object]:
    options = cluster.options
    return [*cluster.get_benchmark_command(), "--workload", options.workload, "--run-id=main",
            "--duration", seconds, "--first-core", min(os.sched_getaffinity(0)),
            "--threads", count_generator_threads(options, max_rate), *arguments]


def record_profile(options: argparse.Namespace, server_cores: list[int], seconds: float) -> None:
    if options.profile:
        harness.run_command([
            "perf", "record", "-g", "-e", "cpu-clock", "-F", 2000, "-o", options.profile,
            "-C", ",".join(map(str, server_cores)), "sleep", max(seconds - 2, 1)])


def run_workload(cluster: harness.LocalCluster, server_cores: list[int], max_rate: int,
                 seconds: float, arguments: Sequence[object]) -> tuple[harness.Report, Counters]:
    """Returns the report, and the growth of the counters during the measured window."""
    options = cluster.options
    samples = []

    def sample_window() -> None:
        samples.append(monitored_cluster.read_counters(cluster, server_cores))
        free_cores = sorted(os.sched_getaffinity(0))[count_generator_threads(options, max_rate):]
        with (start_echo_control(options, free_cores, seconds) if options.echo_rate
              else contextlib.nullcontext()) as echo_load:
            record_profile(options, server_cores, seconds)
            peak_steal_cores, peak_time = measure_peak_steal(samples[0]["seconds"] + seconds)
            samples.append(monitored_cluster.read_counters(cluster, server_cores))
            if not options.profile:  # Its recording has taken the window.
                samples[1]["peak_steal_cores"] = peak_steal_cores
                samples[1]["peak_steal_offset_seconds"] = peak_time - samples[0]["seconds"]
            if echo_load:
                echo = echo_load.wait_for_result()
                samples[1]["echo_p99_us"] = echo.worst_p99_us
                samples[1]["packets"] -= 2 * echo.message_count
        samples[1]["backlog_ratio"] = max(metrics["checkpoint_backlog_ratio"]
                                          for metrics in monitored_cluster.read_metrics(cluster))

    command = create_benchmark_command(cluster, max_rate, seconds, arguments)
    harness.run_command([*command, "--stages=load"])
    monitored_cluster.complete_checkpoints(cluster)
    if options.kill_node:
        cluster.kill_node(options.kill_node)
    time.sleep(options.rest_seconds)
    report = harness.run_benchmark([*command, "--stages=run,audit"], {"": sample_window})
    return report, subtract_counters(samples[1], samples[0])


def measure_rate(options: argparse.Namespace, arguments: Sequence[str]) -> bool:
    """Prints the costs of one run, and returns whether it held the limits."""
    with start_confined_cluster(options, options.server_cores) as (cluster, server_cores):
        free_bytes = shutil.disk_usage(cluster.directory).free
        report, usage = run_workload(cluster, server_cores, options.rate, options.duration,
                                     ["--rate", options.rate, *arguments])
        used_bytes = free_bytes - shutil.disk_usage(cluster.directory).free
    print(harness.format_summary(report),
          *(f"{code}={error['count']}" for code, error in report["errors"].items()))
    if notifications := report.get("notifications"):
        print("notifications:", *(f"{key} {value:.0f}" for key, value in notifications.items()))
    if commits := report["steps"].get("time_commit.1"):
        print(f"commit p50/p99 {commits['p50_us']}/{commits['p99_us']} us")
    print_costs(report, usage, options.server_cores)
    print_intervals(report)
    for name, value in select_counters(usage, "metric/").items():
        if options.metrics and value and re.search(options.metrics, name):
            print(f"{name} {value:g}")
    if options.control_seconds > 0:
        print_disk_control(options, usage, used_bytes)
    if report["generator_delay_p99_us"] > MAX_GENERATOR_DELAY_P99_US:
        print("warning: the generator was late; give it more --threads or cores")
    is_held = report["failed_operation_count"] == 0 and all(
        report[f"{path}_p99_us"] <= limit_us for path, limit_us in harness.P99_LIMITS_US.items())
    is_full = (options.duration >= MIN_FULL_RUN_SECONDS
               and count_checkpoints(usage) >= MIN_FULL_RUN_CHECKPOINT_COUNT)
    print(f"{'held' if is_held else 'missed'} the limits at"
          f" {report['completed_ops_per_second'] / options.server_cores:.0f} operations/s per core"
          f" on {options.server_cores} cores, in a {'full' if is_full else 'short'} run"
          f" of {options.duration:g} s")
    return is_held


def search_rate(options: argparse.Namespace, core_count: int, arguments: Sequence[str]) -> int:
    """Returns the highest rate per core that held the limits, or 0.

    The rates are phases of one run, since the audit needs a new load for each run.
    """
    lowest, highest = options.search_rates
    factors = [(highest / lowest) ** (index / (options.search_steps - 1))
               for index in range(options.search_steps)]
    phases = ", ".join(f'{{ name = "{lowest * factor:.0f}", weight = 1,'
                       f" rate_factors = {{ players = {factor} }} }}" for factor in factors)
    with start_confined_cluster(options, core_count) as (cluster, server_cores):
        report, usage = run_workload(
            cluster, server_cores, highest * core_count, options.duration * len(factors),
            ["--rate", lowest * core_count, f"--set=phases=[{phases}]", *arguments])
    best_rate = 0
    descriptions = []
    for rate, groups in report["phases"].items():
        paths = {path: groups["players"][path] for path in harness.P99_LIMITS_US}
        is_held = all(row["failed_count"] == 0 and row["p99_us"] <= harness.P99_LIMITS_US[path]
                      for path, row in paths.items())
        best_rate = int(rate) if is_held else best_rate
        descriptions.append(f"{rate}{'' if is_held else '!'} " + "/".join(
            f"{row['p99_us'] / 1000:.2f}" for row in paths.values()))
    print(f"{core_count} cores: {', '.join(descriptions)}; {format_machine(report, usage)}",
          flush=True)
    return best_rate


def main() -> int:
    options, arguments = parse_options(sys.argv[1:])
    print(f"{options.shape}, {Path(options.workload).name}, {options.nodes} nodes"
          + (", TLS" if options.tls else "")
          + (f", data in {options.temporary_directory}" if options.temporary_directory else "")
          + (f", {options.wal_delay_us} us added per WAL write" if options.wal_delay_us else "")
          + (f", WAL stalls of {options.wal_stall_ms} ms" if options.wal_stall_ms else ""),
          flush=True)
    if not options.search_cores:
        return int(not measure_rate(options, arguments))
    print("rate per core (! if missed) and causal/strong p99 in ms")
    rate, core_count = max((search_rate(options, core_count, arguments), core_count)
                           for core_count in options.search_cores)
    print(f"best: {rate} operations/s per core; confirm with --server-cores {core_count}"
          f" --rate {rate * core_count}" if rate else "no rate held the limits")
    return int(rate == 0)


if __name__ == "__main__":
    harness.run_main(main)
