#!/usr/bin/env python3
"""Compares the other records' causal p99 before and during hot_auction.toml, on new clusters.

Exits 1 if it grows by more than 1.5x in any run. Other options are passed to tandemkv-bench.
"""

import argparse

import harness

MAX_RATIO = 1.5


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--runs", type=int, default=3)
    options, arguments = parser.parse_known_args()
    ratios = []
    for _ in range(options.runs):
        with harness.start_cluster(options) as cluster:
            report = harness.run_benchmark(
                [*cluster.get_benchmark_command(), "--workload",
                 harness.WORKLOAD_DIRECTORY / "hot_auction.toml", "--duration=12", *arguments])
        before_us, during_us = (
            report["phases"][name]["players"]["causal"]["p99_us"] for name in ("before", "auction"))
        bids = report["phases"]["auction"]["bidders"]["strong"]
        ratios.append(during_us / before_us)
        print(f"{bids['completed_ops_per_second']:.0f} bids/s with p99 {bids['p99_us']} us;"
              f" others' causal p99 {before_us} us before, {during_us} us during:"
              f" {ratios[-1]:.2f}x (limit {MAX_RATIO}x);"
              f" generator p99 delay {report['generator_delay_p99_us']} us", flush=True)
    return int(max(ratios) > MAX_RATIO)


if __name__ == "__main__":
    harness.run_main(main)
