#!/usr/bin/env python3
"""Runs key_volume.toml, and prints one row per period: does expiry keep pace with new keys?

Memory and space are the means of the nodes at the end of a period, and latencies the medians of
its intervals of 100 ms. An echo server on the same cores shows how the machine's own latency
changes. Other options go to tandemkv-bench.
"""

import argparse
import os
import statistics
import time
from pathlib import Path

import echo_control
import harness
import monitored_cluster
from machine_counters import subtract_counters

MEBIBYTE = 1024 * 1024
ECHO_PORT_OFFSET = 50
ECHO_RATE = 500
# The start of an echo server takes 1 s, and its probe must end within the period.
ECHO_MARGIN_SECONDS = 2


def count_file_bytes(directory: Path) -> int:
    # A merge can delete a file meanwhile, for which du exits with 1.
    output = harness.run_command(["du", "--summarize", "--block-size=1", directory], (0, 1))
    return int(output.split()[0])


def read_sizes(cluster: harness.LocalCluster) -> dict[str, float]:
    sizes = []
    for node_id in monitored_cluster.list_running_nodes(cluster):
        status = Path(f"/proc/{cluster.get_process_id(node_id)}/status").read_text()
        data_directory = cluster.directory / f"node-{node_id}" / "data"
        sizes.append({"memory": 1024 * int(status.split("RssAnon:")[1].split()[0]),
                      "store": count_file_bytes(data_directory / "store"),
                      "WAL": count_file_bytes(data_directory / "wal")})
    return {name: statistics.mean(size[name] for size in sizes) for name in sizes[0]}


def measure_echo(options: argparse.Namespace) -> echo_control.EchoResult:
    """Takes nearly one period."""
    with echo_control.start_echo_load(
            options.bin_directory, [options.base_port + ECHO_PORT_OFFSET],
            sorted(os.sched_getaffinity(0)), ECHO_RATE, 1,
            max(options.period_seconds - ECHO_MARGIN_SECONDS, 1)) as load:
        return load.wait_for_result()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--period-seconds", type=int, default=120)
    parser.add_argument("--period-count", type=int, default=10)
    parser.add_argument("--wal-delay-us", type=int, default=0, help="added to each WAL write")
    parser.set_defaults(wal_stall_ms=0)
    options, arguments = parser.parse_known_args()

    def print_periods() -> None:
        counters = monitored_cluster.read_counters(cluster, [])
        start_time = time.monotonic()
        for period in range(1, options.period_count + 1):
            echo = measure_echo(options)
            time.sleep(max(start_time + period * options.period_seconds - time.monotonic(), 0))
            previous, counters = counters, monitored_cluster.read_counters(cluster, [])
            usage = subtract_counters(counters, previous)
            cpu_cores, waiting_cores = (
                sum(value for name, value in usage.items() if name.startswith(prefix))
                / usage["seconds"] for prefix in ("cpu/", "wait/"))
            print(f"period {period}:",
                  *(f"{name} {size / MEBIBYTE:.0f} MiB," for name, size in
                    read_sizes(cluster).items()),
                  f"expired {usage['metric/expired_records_total']:.0f},"
                  f" loads {usage['metric/cache_misses_total']:.0f},"
                  f" cores {cpu_cores:.2f}, waiting for a core {waiting_cores:.2f},"
                  f" steal {usage['steal_seconds'] / usage['seconds']:.2f},"
                  f" echo p50/p99 {echo.worst_p50_us}/{echo.worst_p99_us} us", flush=True)

    with monitored_cluster.start_monitored_cluster(options) as cluster:
        report = harness.run_benchmark([
            *cluster.get_benchmark_command(), "--workload",
            harness.WORKLOAD_DIRECTORY / "key_volume.toml",
            "--duration", options.period_count * options.period_seconds, *arguments],
            {"": print_periods})
    for period in range(options.period_count):
        rows = [row for row in report["timeline"]
                if row["time_seconds"] // options.period_seconds == period]
        print(f"period {period + 1}:", *(
            f"{name} {statistics.median(row[f'strong_{name}_us'] for row in rows):.0f} us"
            for name in ("p50", "p99")))
    print(harness.format_summary(report))
    return 0


if __name__ == "__main__":
    harness.run_main(main)
