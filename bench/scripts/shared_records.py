#!/usr/bin/env python3
"""Measures transactions on shared records through a relay, and prints one row per case.

Each case offers its rate to 500 players, who each have one request in flight. Other
options go to tandemkv-bench.
"""

import argparse

import harness

PAYMENT = "{type='purchase',max_price=100}"


def make_payment(records: list[str], is_addition: bool = False) -> str:
    option = ",addition=true" if is_addition else ""
    increments = [f"{{type='increment',record='{name}',field='coins'{option}}}" for name in records]
    return f"strong=[{','.join([*increments, PAYMENT])}],idempotency_key=true"


STEPS = {
    "pay_one": make_payment(["bank"]),
    "pay_two": make_payment(["bank", "treasury"]),
    "add_two": make_payment(["bank", "treasury"], is_addition=True),
    "auction": "strong=[{type='bid',record='bank',spread=1000,escrow=true}]",
    "drop": "strong=[{type='claim',record='drop'}]",
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--round-trip-us", type=int, default=1500)
    parser.add_argument("cases", nargs="+", metavar="CASE=RATE", help=", ".join(STEPS))
    options, arguments = parser.parse_known_args()
    for case in options.cases:
        name, rate = case.split("=")
        with harness.start_delayed_cluster(options, options.round_trip_us) as cluster:
            report = harness.run_benchmark([
                *cluster.get_benchmark_command(), "--workload",
                harness.WORKLOAD_DIRECTORY / "shared_records.toml", f"--rate={rate}",
                f"--set=actions.pay.steps=[{{{STEPS[name]}}}]", *arguments])
        (row,) = report["steps"].values()
        print(f"{name}: {row['completed_ops_per_second']:.0f} of {rate}/s, p50 {row['p50_us']} us, "
              f"p99 {row['p99_us']} us, {row['failed_count']} failed", flush=True)
        for code, error in report["errors"].items():
            print(f"  {error['count']} {code}, such as: {error['example']}", flush=True)
    return 0


if __name__ == "__main__":
    harness.run_main(main)
