#!/usr/bin/env python3
"""Runs peak.toml alone and then beside tandemkv-extreme, and compares the causal p99.

Exits 1 if that grows by more than 2x, if a node starts an election, or if its resident memory
exceeds memory_bytes.
"""

import argparse
import subprocess

import harness

MAX_RATIO = 2.0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--rate", type=int, default=100_000, help="operations per second")
    parser.add_argument("--sessions", type=int, default=200_000)
    parser.add_argument("--seconds", type=int, default=60, help="beside the extreme requests")
    parser.add_argument("--case", action="append", default=[], help="default: all, in turn")
    parser.add_argument("--pause-ms", type=int, default=0, help="before each extreme request")
    parser.add_argument("--memory-mebibytes", type=int, default=4096, help="of each node")
    options = parser.parse_args()
    options.cluster_set.append(f"settings.memory_bytes={options.memory_mebibytes}MiB")
    baseline_seconds = options.seconds / 4
    generators: list[subprocess.Popen[bytes]] = []
    with harness.start_cluster(options) as cluster:
        def sum_terms() -> int:
            return sum(shard["term"] for shard in cluster.get_shard_statuses())

        def start_generator() -> None:
            term_sums.append(sum_terms())
            with harness.restrict_cores(harness.list_background_cores(options)):
                generators.append(subprocess.Popen(
                    [options.bin_directory / "tandemkv-extreme",
                     "--config", cluster.get_config_path(), "--seconds=3600",
                     f"--pause-ms={options.pause_ms}",
                     *(f"--case={name}" for name in options.case)]))

        term_sums: list[int] = []
        try:
            report = harness.run_benchmark(
                [*cluster.get_benchmark_command(), "--workload",
                 harness.WORKLOAD_DIRECTORY / "peak.toml", "--rate", options.rate,
                 "--sessions", options.sessions, "--duration", baseline_seconds + options.seconds,
                 "--set=phases=[{name='before',weight=1},{name='extreme',weight=4}]"],
                {"extreme": start_generator})
            has_generator_failed = generators[0].poll() is not None
            election_count = sum_terms() - term_sums[0]
            peak_mebibytes = cluster.get_peak_mebibytes()
        finally:
            for generator in generators:
                generator.kill()
                generator.wait()
    before_us, during_us = (
        report["phases"][name]["players"]["causal"]["p99_us"] for name in ("before", "extreme"))
    print(f"\ncausal p99 {before_us} us alone, {during_us} us beside extreme requests:"
          f" {during_us / before_us:.2f}x (limit {MAX_RATIO}x)")
    print(f"elections {election_count} (limit 0); failed operations of other players"
          f" {report['failed_operation_count']}")
    print(f"peak resident memory {peak_mebibytes} MiB (limit {options.memory_mebibytes} MiB)")
    if has_generator_failed:
        raise RuntimeError("tandemkv-extreme failed")
    return int(during_us > MAX_RATIO * before_us or election_count > 0
               or peak_mebibytes > options.memory_mebibytes)


if __name__ == "__main__":
    harness.run_main(main)
