#!/usr/bin/env python3
"""Runs peak.toml alone and then beside each case of tandemkv-extreme, and compares the causal p99.

Each case runs to its end. Exits 1 if another player's operation fails, if a node starts an
election, or if its resident memory exceeds memory_bytes. The p99 is only reported.
"""

import argparse
import collections
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor

import harness
from machine_counters import read_machine_counters

MAX_RATIO = 2.0
TIMELINE_BUCKET_SECONDS = 0.1

# The start and the end of a case, in seconds of the benchmark's window.
Intervals = dict[str, tuple[float, float]]


def get_causal_p99_us(report: harness.Report, start_seconds: float, end_seconds: float) -> int:
    counts: collections.Counter[int] = collections.Counter()
    for bucket in report["timeline"]:
        if start_seconds <= bucket["time_seconds"] + TIMELINE_BUCKET_SECONDS / 2 < end_seconds:
            counts.update(dict(bucket["causal_histogram"]))
    remaining_count = counts.total() // 100
    for latency_us in sorted(counts, reverse=True):
        remaining_count -= counts[latency_us]
        if remaining_count < 0:
            return latency_us
    raise RuntimeError(f"no causal request ended between {start_seconds} and {end_seconds} s")


def print_failures(report: harness.Report, intervals: Intervals) -> None:
    for code, error in report["errors"].items():
        print(f"{error['count']:9} failed with {code}, such as: {error['example']}")
    counts: collections.Counter[int] = collections.Counter()
    for bucket in report["timeline"]:
        if bucket["failed_count"] > 0:
            counts[int(bucket["time_seconds"])] += bucket["failed_count"]
    for second, count in counts.items():
        cases = [case for case, (start, end) in intervals.items() if start - 1 < second < end]
        print(f"{count:9} failed at {second} s, beside {' and '.join(cases) or 'no case'}")


def run_cases(cluster: harness.LocalCluster, start_time: float) -> Intervals:
    options = cluster.options
    program = options.bin_directory / "tandemkv-extreme"
    intervals: Intervals = {}
    time.sleep(options.seconds)
    for case in options.case or harness.run_command([program, "--list-cases"]).split():
        start_seconds = time.monotonic() - start_time
        with harness.restrict_cores(harness.list_background_cores(options)):
            subprocess.run(
                [program, "--config", cluster.get_config_path(), f"--case={case}",
                 f"--seconds={options.seconds}", f"--pause-ms={options.pause_ms}"],
                timeout=options.total_seconds - start_seconds, check=True)
        intervals[case] = (start_seconds, time.monotonic() - start_time)
    return intervals


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--rate", type=int, default=100_000, help="operations per second")
    parser.add_argument("--sessions", type=int, default=200_000)
    parser.add_argument("--clients", type=int, help="default: that of tandemkv-bench")
    parser.add_argument(
        "--threads", type=int, default=4, help="of the generator, which must not be the bottleneck")
    parser.add_argument(
        "--seconds", type=int, default=10, help="alone. A case is repeated until it took as long")
    parser.add_argument(
        "--total-seconds", type=int, default=1200, help="of the load, in which all cases must end")
    parser.add_argument("--case", action="append", default=[], help="default: each one")
    parser.add_argument("--pause-ms", type=int, default=0, help="before each extreme request")
    parser.add_argument("--memory-mebibytes", type=int, default=4096, help="of each node")
    options = parser.parse_args()
    options.cluster_set.append(f"settings.memory_bytes={options.memory_mebibytes}MiB")
    term_sums: list[int] = []
    runs: list[Future[Intervals]] = []

    with harness.start_cluster(options) as cluster, ThreadPoolExecutor() as executor:
        def record_terms() -> None:
            term_sums.append(sum(shard["term"] for shard in cluster.get_shard_statuses()))

        def start_cases() -> None:
            runs.append(executor.submit(run_cases, cluster, time.monotonic()))
            record_terms()

        steal_seconds = -read_machine_counters(cluster.directory)["steal_seconds"]
        report = harness.run_benchmark(
            [*cluster.get_benchmark_command(), "--workload",
             harness.WORKLOAD_DIRECTORY / "peak.toml", "--rate", options.rate,
             "--sessions", options.sessions, "--duration", options.total_seconds,
             "--threads", options.threads, f"--set=warmup_seconds={options.seconds}",
             *([f"--set=client_count={options.clients}"] if options.clients else [])],
            {"": start_cases})
        steal_seconds += read_machine_counters(cluster.directory)["steal_seconds"]
        intervals = runs[0].result()
        record_terms()
        peak_mebibytes = cluster.get_peak_mebibytes()
    alone_us = get_causal_p99_us(report, 0, options.seconds)
    print(f"\ncausal p99 {alone_us} us alone")
    p99s_us = {case: get_causal_p99_us(report, *interval) for case, interval in intervals.items()}
    for case, p99_us in p99s_us.items():
        print(f"{p99_us:9} us beside {case}: {p99_us / alone_us:.2f}x (target {MAX_RATIO}x)")
    election_count = term_sums[1] - term_sums[0]
    print(f"elections {election_count} (limit 0); failed operations of other players"
          f" {report['failed_operation_count']} (limit 0)")
    print_failures(report, intervals)
    print(f"peak resident memory {peak_mebibytes} MiB (limit {options.memory_mebibytes} MiB)")
    print(f"stolen CPU time {steal_seconds:.0f} s;"
          f" the generator's delay has a p99 of {report['generator_delay_p99_us']} us")
    return int(election_count > 0 or report["failed_operation_count"] > 0
               or peak_mebibytes > options.memory_mebibytes)


if __name__ == "__main__":
    harness.run_main(main)
