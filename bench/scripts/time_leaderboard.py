#!/usr/bin/env python3
"""Times an update, a rank and a top 100 on one large sorted set, three times each.

TandemKV is timed alone, and then beside peak.toml, whose causal p99 is printed too. With --valkey,
it times one Valkey server without replicas or persistence instead.
"""

import argparse
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor

import harness
from extreme_requests import get_causal_p99_us

OPERATIONS = ("update", "rank", "top")
RUN_COUNT = 3


def run_operation(options: argparse.Namespace, target: str, operation: str) -> None:
    rate = options.rate // 10 if operation == "strong-update" else options.rate
    output = harness.run_command(
        [options.bin_directory / "tandemkv-leaderboard", target, f"--operation={operation}",
         f"--members={options.members}", f"--rate={rate}", f"--seconds={options.seconds}"])
    print(f"{operation:14}{output}", end="", flush=True)


def time_valkey(options: argparse.Namespace) -> None:
    with subprocess.Popen(
            [options.valkey, "--bind", "127.0.0.1", "--port", str(options.base_port), "--save", ""],
            stdout=subprocess.PIPE, text=True) as server:
        try:
            if not any("Ready to accept" in line for line in server.stdout or ()):
                raise RuntimeError(f"{options.valkey} did not start on port {options.base_port}")
            for operation in ("load", *OPERATIONS * RUN_COUNT):
                run_operation(options, f"--valkey-port={options.base_port}", operation)
            print(f"peak resident memory {harness.get_peak_mebibytes(server.pid)} MiB")
        finally:
            server.kill()


def time_beside_players(cluster: harness.LocalCluster, target: str) -> None:
    options = cluster.options
    phases = ("nothing", *OPERATIONS) * RUN_COUNT
    intervals = []
    runs: list[Future[None]] = []

    def run_phases() -> None:
        start_time = time.monotonic()
        for phase in phases:
            start_seconds = time.monotonic() - start_time
            if phase in OPERATIONS:
                run_operation(options, target, phase)
            else:
                time.sleep(options.seconds)
            intervals.append((start_seconds, time.monotonic() - start_time))

    print(f"beside {options.player_rate} operations/s of peak.toml:")
    with ThreadPoolExecutor() as executor:
        report = harness.run_benchmark(
            [*cluster.get_benchmark_command(), "--workload",
             harness.WORKLOAD_DIRECTORY / "peak.toml", "--rate", options.player_rate,
             "--sessions", 2 * options.player_rate, "--set=warmup_seconds=2",
             "--duration", len(phases) * options.seconds + 2],
            {"": lambda: runs.append(executor.submit(run_phases))})
        runs[0].result()
    for phase, interval in zip(phases, intervals):
        print(f"players' causal p99 beside {phase}: {get_causal_p99_us(report, *interval)} us")
    print(f"failed operations of players: {report['failed_operation_count']}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--valkey", help="the path of valkey-server")
    parser.add_argument("--members", type=int, default=10_000_000)
    parser.add_argument("--rate", type=int, default=1000, help="requests per second")
    parser.add_argument("--player-rate", type=int, default=20_000, help="0 omits peak.toml")
    parser.add_argument("--seconds", type=int, default=3, help="of each operation and run")
    parser.add_argument("--memory-mebibytes", type=int, default=20480, help="of each node")
    options = parser.parse_args()
    if options.valkey:
        time_valkey(options)
        return 0
    options.cluster_set.append(f"settings.memory_bytes={options.memory_mebibytes}MiB")
    with harness.start_cluster(options) as cluster:
        target = f"--config={cluster.get_config_path()}"
        for operation in ("load", *(*OPERATIONS, "strong-update") * RUN_COUNT):
            run_operation(options, target, operation)
        if options.player_rate:
            time_beside_players(cluster, target)
        print(f"peak resident memory {cluster.get_peak_mebibytes()} MiB")
    return 0


if __name__ == "__main__":
    harness.run_main(main)
