#!/usr/bin/env python3
"""Runs peak.toml alone and then beside each case of tandemkv-extreme, and compares the causal p99.

Exits 1 if that grows by more than 2x, if another player's operation fails, if a node starts an
election, or if its resident memory exceeds memory_bytes.
"""

import argparse
import functools
import subprocess

import harness

MAX_RATIO = 2.0
ALL_CASES = "all"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--rate", type=int, default=100_000, help="operations per second")
    parser.add_argument("--sessions", type=int, default=200_000)
    parser.add_argument("--seconds", type=int, default=10, help="alone, and beside each case")
    parser.add_argument(
        "--case", action="append", default=[],
        help=f"default: each one. `{ALL_CASES}` runs one after another, each to its end")
    parser.add_argument("--pause-ms", type=int, default=0, help="before each extreme request")
    parser.add_argument("--memory-mebibytes", type=int, default=4096, help="of each node")
    options = parser.parse_args()
    options.cluster_set.append(f"settings.memory_bytes={options.memory_mebibytes}MiB")
    program = options.bin_directory / "tandemkv-extreme"
    cases: list[str] = options.case or harness.run_command([program, "--list-cases"]).split()
    generators: list[subprocess.Popen[bytes]] = []
    term_sums: list[int] = []
    failed_cases: list[str] = []

    def stop_generator() -> None:
        if generators and generators[-1].returncode is None:
            if generators[-1].poll() is not None:
                failed_cases.append(cases[len(generators) - 1])
            generators[-1].kill()
            generators[-1].wait()

    with harness.start_cluster(options) as cluster:
        def record_terms() -> None:
            term_sums.append(sum(shard["term"] for shard in cluster.get_shard_statuses()))

        def start_generator(case: str) -> None:
            stop_generator()
            with harness.restrict_cores(harness.list_background_cores(options)):
                generators.append(subprocess.Popen(
                    [program, "--config", cluster.get_config_path(), "--seconds=86400",
                     f"--pause-ms={options.pause_ms}",
                     *([] if case == ALL_CASES else [f"--case={case}"])]))

        phases = ",".join(f"{{name='{name}',weight=1}}" for name in ["before", *cases])
        try:
            report = harness.run_benchmark(
                [*cluster.get_benchmark_command(), "--workload",
                 harness.WORKLOAD_DIRECTORY / "peak.toml", "--rate", options.rate,
                 "--sessions", options.sessions, "--duration", options.seconds * (len(cases) + 1),
                 f"--set=phases=[{phases}]"],
                {"before": record_terms,
                 **{case: functools.partial(start_generator, case) for case in cases}})
            record_terms()
            peak_mebibytes = cluster.get_peak_mebibytes()
        finally:
            stop_generator()
    before_us, *case_p99s_us = (
        report["phases"][name]["players"]["causal"]["p99_us"] for name in ["before", *cases])
    print(f"\ncausal p99 {before_us} us alone")
    for case, p99_us in zip(cases, case_p99s_us):
        print(f"{p99_us:9} us beside {case}: {p99_us / before_us:.2f}x (limit {MAX_RATIO}x)")
    election_count = term_sums[1] - term_sums[0]
    print(f"elections {election_count} (limit 0); failed operations of other players"
          f" {report['failed_operation_count']} (limit 0)")
    print(f"peak resident memory {peak_mebibytes} MiB (limit {options.memory_mebibytes} MiB)")
    if failed_cases:
        raise RuntimeError(f"tandemkv-extreme failed in {failed_cases}")
    return int(max(case_p99s_us) > MAX_RATIO * before_us or election_count > 0
               or report["failed_operation_count"] > 0 or peak_mebibytes > options.memory_mebibytes)


if __name__ == "__main__":
    harness.run_main(main)
