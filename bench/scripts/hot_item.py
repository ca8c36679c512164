#!/usr/bin/env python3
"""Finds the highest rate of hot_item.toml without a failure, without and with idempotency keys.

Then it pauses all nodes for 5 s at half of the rate with keys. Exits 1 if keys more than halve the
rate, or if a purchase fails later than 5 s after the pause. Other options go to tandemkv-bench.
"""

import argparse
import signal
import time

import harness

PAUSE_SECONDS = 5
MAX_P99_US = 250_000  # A queue that grows throughout a run exceeds this.
SALE = "{type='increment',record='shop',field='sold'}"
PAYMENT = "{type='purchase',max_price=100}"


def make_command(cluster: harness.LocalCluster, arguments: list[str], rate: float,
                 has_key: bool) -> list[object]:
    options = cluster.options
    step = (f"strong=[{SALE if options.shop_only else f'{SALE},{PAYMENT}'}],"
            f"idempotency_key={has_key},decider={options.name_decider}").lower()
    return [*cluster.get_benchmark_command(), "--workload",
            harness.WORKLOAD_DIRECTORY / "hot_item.toml", f"--rate={rate}",
            f"--set=actions.buy.steps=[{{{step}}}]", *arguments]


def is_rate_sustained(options: argparse.Namespace, arguments: list[str], rate: float,
                      has_key: bool) -> bool:
    with harness.start_cluster(options) as cluster:
        report = harness.run_benchmark(
            [*make_command(cluster, arguments, rate, has_key), "--duration=5"])
    (row,) = report["steps"].values()
    print(f"has_key={has_key} {harness.format_summary(report)}", flush=True)
    return bool(row["failed_count"] == 0 and row["p99_us"] <= MAX_P99_US)


def find_max_rate(options: argparse.Namespace, arguments: list[str], has_key: bool) -> float:
    """Bisects to within 10%."""
    low_rate, high_rate = options.min_rate, options.max_rate
    sustained_rate = 0.0
    while high_rate > 1.1 * low_rate:
        rate = (low_rate * high_rate) ** 0.5
        if is_rate_sustained(options, arguments, rate, has_key):
            low_rate = sustained_rate = rate
        else:
            high_rate = rate
    return sustained_rate


def pause_nodes(cluster: harness.LocalCluster) -> None:
    node_ids = range(1, cluster.options.nodes + 1)
    try:
        for node_id in node_ids:
            cluster.send_signal(node_id, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
    finally:
        for node_id in node_ids:
            cluster.send_signal(node_id, signal.SIGCONT)


def count_failures_after_pause(options: argparse.Namespace, arguments: list[str],
                               rate: float) -> int:
    names = ("before", "pause", "recovery", "after")
    phases = ",".join(f"{{name='{name}',weight=1}}" for name in names)
    with harness.start_cluster(options) as cluster:
        report = harness.run_benchmark(
            [*make_command(cluster, arguments, rate, has_key=True), f"--set=phases=[{phases}]",
             f"--duration={len(names) * PAUSE_SECONDS}"], {"pause": lambda: pause_nodes(cluster)})
    for name in names:
        row = report["phases"][name]["buyers"]["strong"]
        print(f"{name}: {row['completed_ops_per_second']:.0f} of {rate:.0f} purchases/s,"
              f" p50 {row['p50_us']} us, p99 {row['p99_us']} us, {row['failed_count']} failed")
    return int(row["failed_count"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--min-rate", type=float, default=100)
    parser.add_argument("--max-rate", type=float, default=1_000_000)
    parser.add_argument("--shop-only", action="store_true", help="omits the buyer's record")
    parser.add_argument("--name-decider", action="store_true", help="makes the shop the decider")
    options, arguments = parser.parse_known_args()
    plain_rate, keyed_rate = (
        find_max_rate(options, arguments, has_key) for has_key in (False, True))
    print(f"{plain_rate:.0f} purchases/s without keys, and {keyed_rate:.0f} with keys", flush=True)
    return int(keyed_rate == 0 or count_failures_after_pause(options, arguments, keyed_rate / 2) > 0
               or keyed_rate < plain_rate / 2)


if __name__ == "__main__":
    harness.run_main(main)
