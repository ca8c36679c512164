#!/usr/bin/env python3
"""Compares the other records' causal p99 before and during hot_auction.toml, on new clusters.

Exits 1 if it grows by more than 1.5x in any run. Other options are passed to tandemkv-bench.
The bidders have their own generator process, so that their load on it does not delay the others.
"""

import argparse
import time
from concurrent.futures import Future, ThreadPoolExecutor

import harness

MAX_RATIO = 1.5
WARMUP_SECONDS = 2
BIDDING_SECONDS = 7
MEASURED_SECONDS = 5


def measure_ratio(options: argparse.Namespace, arguments: list[str]) -> float:
    with harness.start_cluster(options) as cluster, ThreadPoolExecutor() as executor:
        auctions: list[Future[harness.Report]] = []
        start_times: dict[str, float] = {}

        def record_start(name: str) -> None:
            start_times[name] = time.monotonic()

        # With its warm-up, the auction covers the phase "auction" of the other players.
        def start_auction() -> None:
            auctions.append(executor.submit(harness.run_benchmark, [
                *cluster.get_benchmark_command(core_offset=1), "--threads=1",
                f"--duration={BIDDING_SECONDS}", f"--set=warmup_seconds={WARMUP_SECONDS}",
                "--workload", harness.WORKLOAD_DIRECTORY / "hot_auction.toml",
                "--set=phases=[{name='auction',weight=1}]", "--set=groups.players.rate=10",
                "--set=groups.players.session_count=1000", *arguments],
                {"auction": lambda: record_start("bidders")}))

        report = harness.run_benchmark(
            [*cluster.get_benchmark_command(), "--threads=1", "--duration=13",
             "--workload", harness.WORKLOAD_DIRECTORY / "background.toml",
             "--set=phases=[{name='before',weight=5},{name='start',weight=3},"
             f"{{name='auction',weight={MEASURED_SECONDS}}}]", *arguments],
            {"start": start_auction, "auction": lambda: record_start("players")})
        bids = auctions[0].result()["phases"]["auction"]["bidders"]["strong"]
    delay = start_times["bidders"] - start_times["players"]
    if not MEASURED_SECONDS - BIDDING_SECONDS <= delay <= WARMUP_SECONDS:
        raise RuntimeError(f"with delay={delay:.1f} s, the bids did not cover the measured phase")
    before_us, during_us = (
        report["phases"][name]["players"]["causal"]["p99_us"] for name in ("before", "auction"))
    print(f"{bids['completed_ops_per_second']:.0f} bids/s with p99 {bids['p99_us']} us;"
          f" others' causal p99 {before_us} us before, {during_us} us during:"
          f" {during_us / before_us:.2f}x (limit {MAX_RATIO}x);"
          f" generator p99 delay {report['generator_delay_p99_us']} us", flush=True)
    return float(during_us / before_us)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--runs", type=int, default=3)
    options, arguments = parser.parse_known_args()
    return int(max(measure_ratio(options, arguments) for _ in range(options.runs)) > MAX_RATIO)


if __name__ == "__main__":
    harness.run_main(main)
