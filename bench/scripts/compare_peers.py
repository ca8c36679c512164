#!/usr/bin/env python3
"""Compares TandemKV with Valkey and etcd on the same cores, with five replicas of all data.

For each client shape, a search finds the highest rate of single_record.toml that a system holds
within the main job's latency limits. The systems then run alternately at those rates, or at
--rates. Other options are passed to the benchmark programs.
"""

import argparse
import contextlib
import json
import math
import os
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import harness
import peer_servers

# The first rate of each system's search.
START_RATES = {"tandemkv": 100_000, "valkey-durable": 25_000, "valkey-async": 100_000, "etcd": 4000}
CLIENT_COUNTS = {"multiplexed": 1, "fan-in": 2000}
MIN_RATE = 2000
MIN_COMPLETED_SHARE = 0.97
BISECTION_COUNT = 3
# Asynchronous replicas have the lowest priority. Beyond this lag, they would be falling behind.
MAX_REPLICA_LAG_SECONDS = 0.25
# Without pipelining, Valkey's primaries use their whole cores, and leave none to the replicas.
VALKEY_PIPELINE_INTERVAL_US = 250


@dataclass
class Contender:
    system_name: str
    shape_name: str
    rate: int = 0  # 0 if the search has found none.
    search_reports: list[harness.Report] = field(default_factory=list)
    reports: list[harness.Report] = field(default_factory=list)


def start_system(name: str, options: argparse.Namespace,
                 stack: contextlib.ExitStack) -> list[object]:
    """Returns the command that drives the system."""
    if name == "tandemkv":
        return stack.enter_context(harness.start_cluster(options)).get_benchmark_command()
    directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.temporary_directory))
    group = peer_servers.ServerGroup(
        stack, Path(directory) / name, options.peer_directory, options.base_port)
    # As many primaries as TandemKV has nodes that lead.
    arguments = (peer_servers.start_etcd(group) if name == "etcd"
                 else peer_servers.start_valkey(group, name == "valkey-durable", options.nodes))
    return [options.bin_directory / "tandemkv-peer-bench", *arguments]


def run_contender(contender: Contender, rate: int, seconds: float, options: argparse.Namespace,
                  arguments: list[str]) -> harness.Report:
    """Runs on new servers, while no other system has a process."""
    cores = sorted(os.sched_getaffinity(0))
    if contender.system_name.startswith("valkey") and contender.shape_name == "multiplexed":
        arguments = [f"--set=submit_interval_us={VALKEY_PIPELINE_INTERVAL_US}", *arguments]
    lag_seconds = 0.0

    def sample_lag() -> None:
        nonlocal lag_seconds
        if contender.system_name == "valkey-async":
            time.sleep(0.8 * seconds)
            lag_seconds = peer_servers.measure_valkey_lag(options.base_port, options.nodes)

    with contextlib.ExitStack() as stack:
        # The servers get the last cores, and with them the interrupts of a disk with one queue.
        with harness.restrict_cores(cores[-options.server_cores:]):
            command = start_system(contender.system_name, options, stack)
        with harness.restrict_cores(cores[:-options.server_cores]):
            report = harness.run_benchmark([
                *command, "--workload", harness.WORKLOAD_DIRECTORY / "single_record.toml",
                f"--set=client_count={CLIENT_COUNTS[contender.shape_name]}",
                "--first-core", cores[0], *arguments,
                "--rate", rate, "--duration", seconds], {"": sample_lag})
    report["replica_lag_seconds"] = lag_seconds
    print(f"{contender.system_name:15}{contender.shape_name:12}{harness.format_summary(report)}"
          + (f"  replica lag {1000 * lag_seconds:.0f} ms" if lag_seconds else ""), file=sys.stderr)
    return report


def holds_limits(report: harness.Report) -> bool:
    return (report["completed_ops_per_second"]
            >= MIN_COMPLETED_SHARE * report["offered_ops_per_second"]
            and report["failed_operation_count"] == 0
            and report["replica_lag_seconds"] <= MAX_REPLICA_LAG_SECONDS
            and all(report[f"{path}_p99_us"] <= limit_us
                    for path, limit_us in harness.P99_LIMITS_US.items()))


def search_highest_rate(start_rate: int, is_held: Callable[[int], bool]) -> int:
    """Halves or doubles the rate, and then bisects. Returns 0 if none is held."""
    low_rate = start_rate
    while not is_held(low_rate):
        low_rate //= 2
        if low_rate < MIN_RATE:
            return 0
    while low_rate >= start_rate and is_held(2 * low_rate):
        low_rate *= 2
    high_rate = 2 * low_rate
    for _ in range(BISECTION_COUNT):
        middle_rate = round(math.sqrt(low_rate * high_rate))
        low_rate, high_rate = (
            (middle_rate, high_rate) if is_held(middle_rate) else (low_rate, middle_rate))
    return low_rate


def print_table(contenders: list[Contender]) -> None:
    def get_client_cost(report: harness.Report) -> float:
        return float(1e6 * report["client_cpu_seconds"] / report["duration_seconds"]
                     / report["completed_ops_per_second"])

    columns: dict[str, Callable[[harness.Report], float]] = {
        "Server CPU (µs/operation)": lambda report: 1e6 / report["ops_per_server_core_second"],
        "Generator CPU (µs/operation)": get_client_cost,
        "Causal p99 (ms)": lambda report: report["causal_p99_us"] / 1000,
        "Strong p99 (ms)": lambda report: report["strong_p99_us"] / 1000}
    print("| Clients | System | Operations/s |", " | ".join(columns), "| Runs within the limits |")
    print("|---" * (4 + len(columns)) + "|")
    for contender in contenders:
        values = [list(map(get_value, contender.reports)) for get_value in columns.values()]
        print(f"| {contender.shape_name}", contender.system_name, f"{contender.rate:,}",
              *(f"{min(runs):.1f} to {max(runs):.1f}" if runs else "" for runs in values),
              f"{sum(map(holds_limits, contender.reports))} of {len(contender.reports)}",
              sep=" | ", end=" |\n")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--peer-directory", type=Path,
                        help="holds valkey-server, valkey-cli and etcd; default: PATH")
    parser.add_argument("--systems", nargs="+", choices=START_RATES, default=list(START_RATES))
    parser.add_argument("--shapes", nargs="+", choices=CLIENT_COUNTS, default=list(CLIENT_COUNTS))
    parser.add_argument("--server-cores", type=int, default=8)
    parser.add_argument("--rates", type=int, nargs="+", help="equal rates, in place of the search")
    parser.add_argument("--search-seconds", type=float, default=4)
    parser.add_argument("--seconds", type=float, default=10, help="of each alternating run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--output", type=Path, help="receives all reports as JSON")
    options, arguments = parser.parse_known_args()
    if not 0 < options.server_cores < len(os.sched_getaffinity(0)):
        parser.error(f"--server-cores={options.server_cores} must be positive, and leave a core"
                     " for the generator")
    contenders = [Contender(name, shape, rate) for shape in options.shapes
                  for rate in options.rates or [0] for name in options.systems]
    for contender in contenders:
        def is_held(rate: int, contender: Contender = contender) -> bool:
            contender.search_reports.append(
                run_contender(contender, rate, options.search_seconds, options, arguments))
            return holds_limits(contender.search_reports[-1])

        contender.rate = contender.rate or search_highest_rate(
            START_RATES[contender.system_name], is_held)
    for _ in range(options.repeats):
        for contender in contenders:
            if contender.rate > 0:
                contender.reports.append(
                    run_contender(contender, contender.rate, options.seconds, options, arguments))
    print_table(contenders)
    if options.output:
        options.output.write_text(json.dumps([vars(item) for item in contenders]))
    return 0


if __name__ == "__main__":
    harness.run_main(main)
