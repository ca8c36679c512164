#!/usr/bin/env python3
"""Compares the operations per server core-second of TandemKV, Valkey and etcd.

Each system has five replicas and runs single_record.toml. For each client shape, a search finds the
sustained rate at which the system is most efficient. The systems then run alternately at those
rates. Other options are passed to the benchmark programs.
"""

import argparse
import contextlib
import json
import math
import statistics
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

import harness
import peer_servers

# The first rate of each system's search.
START_RATES = {"tandemkv": 100_000, "valkey-durable": 25_000, "valkey-async": 25_000, "etcd": 4000}
CLIENT_COUNTS = {"multiplexed": 1, "fan-in": 2000}
# Valkey reaches a higher rate and efficiency with several connections (journal/benchmark.md).
MIN_VALKEY_CLIENT_COUNT = 32
MIN_RATE = 500
MIN_COMPLETED_SHARE = 0.97
BISECTION_COUNT = 2


@dataclass
class Contender:
    system_name: str
    shape_name: str
    command: list[object]
    best_rate: int = 0
    search_reports: list[harness.Report] = field(default_factory=list)
    reports: list[harness.Report] = field(default_factory=list)

    def run_at_rate(self, rate: int, duration_seconds: float) -> harness.Report:
        report = harness.run_benchmark(
            [*self.command, "--rate", rate, "--duration", duration_seconds])
        print(f"{self.system_name:15}{self.shape_name:12}{harness.format_summary(report)}",
              file=sys.stderr)
        return report


def start_system(name: str, options: argparse.Namespace,
                 stack: contextlib.ExitStack) -> list[object]:
    """Returns the command that drives the system."""
    if name == "tandemkv":
        return stack.enter_context(harness.start_cluster(options)).get_benchmark_command()
    directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.temporary_directory))
    base_port = options.base_port + options.nodes + 10 * list(START_RATES).index(name)
    group = peer_servers.ServerGroup(
        stack, Path(directory) / name, options.peer_directory, base_port)
    arguments = (peer_servers.start_etcd(group) if name == "etcd"
                 else peer_servers.start_valkey(group, is_durable=name == "valkey-durable"))
    return [options.bin_directory / "tandemkv-peer-bench", *arguments]


def get_client_count(system_name: str, shape_name: str) -> int:
    is_valkey = system_name.startswith("valkey")
    return max(CLIENT_COUNTS[shape_name], MIN_VALKEY_CLIENT_COUNT if is_valkey else 1)


def search_best_rate(contender: Contender, options: argparse.Namespace) -> None:
    """Doubles the rate until it is not sustained, and then bisects."""
    efficiencies: dict[int, float] = {}

    def is_sustained(rate: int) -> bool:
        if rate > options.max_rate:
            return False
        report = contender.run_at_rate(rate, options.search_seconds)
        contender.search_reports.append(report)
        min_completed_rate = MIN_COMPLETED_SHARE * report["offered_ops_per_second"]
        if (report["completed_ops_per_second"] >= min_completed_rate
                and report["failed_operation_count"] == 0
                and report["causal_p50_us"] <= 1000 * options.max_p50_ms):
            efficiencies[rate] = report["ops_per_server_core_second"]
        return rate in efficiencies

    low_rate = START_RATES[contender.system_name]
    high_rate = 0
    while not is_sustained(low_rate):
        low_rate, high_rate = low_rate // 2, low_rate
        if low_rate < MIN_RATE:
            raise RuntimeError(f"{contender.system_name} does not sustain rate={high_rate}")
    while high_rate == 0 and is_sustained(2 * low_rate):
        low_rate *= 2
    high_rate = 2 * low_rate
    for _ in range(BISECTION_COUNT):
        middle_rate = round(math.sqrt(low_rate * high_rate))
        low_rate, high_rate = (
            (middle_rate, high_rate) if is_sustained(middle_rate) else (low_rate, middle_rate))
    contender.best_rate = max(efficiencies, key=lambda rate: efficiencies[rate])


def print_table(contenders: list[Contender]) -> None:
    print("| Clients | System | Operations per server core-second, each run | Median"
          " | Highest, saturated runs included | Operations/s | Causal p50 / p99 (µs)"
          " | Strong p50 / p99 (µs) | Failed |")
    print("|---" * 9 + "|")
    for contender in contenders:
        def format_median(member: str, reports: list[harness.Report] = contender.reports) -> str:
            return f"{statistics.median(report[member] for report in reports):,.0f}"

        highest_efficiency = max(report["ops_per_server_core_second"]
                                 for report in contender.search_reports + contender.reports)
        print(f"| {contender.shape_name}", contender.system_name,
              "; ".join(f"{report['ops_per_server_core_second']:,.0f}"
                        for report in contender.reports),
              format_median("ops_per_server_core_second"), f"{highest_efficiency:,.0f}",
              format_median("completed_ops_per_second"),
              f"{format_median('causal_p50_us')} / {format_median('causal_p99_us')}",
              f"{format_median('strong_p50_us')} / {format_median('strong_p99_us')}",
              sum(report["failed_operation_count"] for report in contender.reports),
              sep=" | ", end=" |\n")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--peer-directory", type=Path,
                        help="holds valkey-server, valkey-cli and etcd; default: PATH")
    parser.add_argument("--systems", nargs="+", choices=START_RATES, default=list(START_RATES))
    parser.add_argument("--shapes", nargs="+", choices=CLIENT_COUNTS, default=list(CLIENT_COUNTS))
    parser.add_argument("--search-seconds", type=float, default=2)
    parser.add_argument("--seconds", type=float, default=5, help="of each alternating run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--max-rate", type=int, default=10_000_000)
    parser.add_argument("--max-p50-ms", type=float, default=20,
                        help="a rate with a higher causal median is not sustained")
    parser.add_argument("--output", type=Path, help="receives all reports as JSON")
    options, arguments = parser.parse_known_args()
    with contextlib.ExitStack() as stack:
        commands = {name: start_system(name, options, stack) for name in options.systems}
        contenders = [
            Contender(name, shape, [
                *command, "--workload", harness.WORKLOAD_DIRECTORY / "single_record.toml",
                f"--set=client_count={get_client_count(name, shape)}", *arguments])
            for shape in options.shapes for name, command in commands.items()]
        for contender in contenders:
            search_best_rate(contender, options)
        for _ in range(options.repeats):
            for contender in contenders:
                contender.reports.append(
                    contender.run_at_rate(contender.best_rate, options.seconds))
    print_table(contenders)
    if options.output:
        options.output.write_text(json.dumps([vars(item) for item in contenders], default=str))
    return 0


if __name__ == "__main__":
    harness.run_main(main)
