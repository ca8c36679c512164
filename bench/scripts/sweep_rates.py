#!/usr/bin/env python3
"""Runs a workload at several rates, each on a new local cluster, and prints the reports as JSON.

Other options, such as --workload and --duration, are passed to tandemkv-bench.
"""

import argparse
import json
import sys

import harness


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--rates", type=int, nargs="+", required=True)
    options, arguments = parser.parse_known_args()
    reports = []
    for rate in options.rates:
        with harness.start_cluster(options) as cluster:
            reports.append(harness.run_benchmark(
                [*cluster.get_benchmark_command(), *arguments, "--rate", rate]))
        print(harness.format_summary(reports[-1]), file=sys.stderr)
    json.dump(reports, sys.stdout)
    return 0


if __name__ == "__main__":
    harness.run_main(main)
