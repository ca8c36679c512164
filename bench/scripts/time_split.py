#!/usr/bin/env python3
"""Splits one large shard under load. Prints the longest latencies, the writes and the space."""

import argparse
import json
import time
from pathlib import Path

import harness

PHASE_SECONDS = 6


def count_written_bytes(cluster: harness.LocalCluster) -> int:
    """Of node 1, WAL included."""
    text = Path(f"/proc/{cluster.get_process_id(1)}/io").read_text()
    return int(text.split("wchar:")[1].split()[0])


def list_store_gigabytes(cluster: harness.LocalCluster) -> list[float]:
    return [round(int(harness.run_command(["du", "-sB1", path], (0, 1)).split()[0]) / 1e9, 2)
            for path in sorted(cluster.directory.glob("node-*/data/store"))]


def run_splits(cluster: harness.LocalCluster, command: list[object], split_count: int) -> None:
    """Phases with and without a split alternate. Each split halves shard 0."""
    names = [f"{kind}_{index}" for index in range(split_count) for kind in ("alone", "split")]
    phases = ",".join(f'{{name="{name}",weight=1}}' for name in names)
    written_bytes = []

    def start_phase(name: str) -> None:
        written_bytes.append(count_written_bytes(cluster))
        if name.startswith("split"):
            cluster.run_tandemkv("shard", "split", 0, "--config", cluster.get_config_path())

    report = harness.run_benchmark(
        [*command, f"--set=phases=[{phases}]", f"--duration={len(names) * PHASE_SECONDS}"],
        {name: lambda name=name: start_phase(name) for name in names})  # type: ignore[misc]
    written_bytes.append(count_written_bytes(cluster))
    print(harness.format_summary(report))
    for index, name in enumerate(names):
        groups = report["phases"][name].values()
        causal_us, strong_us = (max(group[path]["max_us"] for group in groups if path in group)
                                for path in ("causal", "strong"))
        print(f"{name}: longest causal {causal_us} us, strong {strong_us} us, node 1 wrote",
              f"{(written_bytes[index + 1] - written_bytes[index]) / 1e6:.0f} MB")


def move_apart(cluster: harness.LocalCluster, rest_seconds: int) -> None:
    """Doubles the number of nodes."""
    options = cluster.options
    node_ids = range(options.nodes + 1, 2 * options.nodes + 1)
    with cluster.get_config_path().open("a") as config:
        for node_id in node_ids:
            config.write(f"[[nodes]]\nid = {node_id}\nfounder = false\n"
                         f'address = "127.0.0.1:{options.base_port + node_id - 1}"\n')
    cluster.run_tandemkv("cluster", "start", "--data-directory", cluster.directory)
    cluster.run_tandemkv("node", "add", *node_ids, "--config", cluster.get_config_path())
    print("voters:", json.dumps(
        {shard["shard"]: shard["voters"] for shard in cluster.get_shard_statuses()}))
    start_time = time.monotonic()
    previous_sizes = None
    time.sleep(rest_seconds)  # A removed replica is erased some seconds after its move.
    while (sizes := list_store_gigabytes(cluster)) != previous_sizes:
        print(f"store GB by node {time.monotonic() - start_time:.0f} s after the moves:", sizes,
              flush=True)
        previous_sizes = sizes
        time.sleep(rest_seconds)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--accounts", type=int, default=240000, help="of 31 KB each")
    parser.add_argument("--rate", type=int, default=9000, help="operations per second")
    parser.add_argument("--splits", type=int, default=1)
    parser.add_argument("--rest-seconds", type=int, default=30, help="after the load and the moves")
    parser.add_argument("--move", action="store_true", help="then moves the shards apart")
    parser.set_defaults(nodes=3, shards=1)
    options, benchmark_arguments = parser.parse_known_args()
    with harness.start_cluster(options) as cluster:
        command = [*cluster.get_benchmark_command(), "--workload",
                   harness.WORKLOAD_DIRECTORY / "deployment.toml", "--sessions=5000",
                   f"--rate={options.rate}", "--set=warmup_seconds=2", "--set=client_count=100",
                   "--run-id=split", f"--set=player.account_count={options.accounts}",
                   *benchmark_arguments]
        harness.run_command([*command, "--stages=load"])
        time.sleep(options.rest_seconds)
        print("store GB by node before:", list_store_gigabytes(cluster), flush=True)
        run_splits(cluster, [*command, "--stages=run,audit,report"], options.splits)
        print("store GB by node after:", list_store_gigabytes(cluster), flush=True)
        if options.move:
            move_apart(cluster, options.rest_seconds)
    return 0


if __name__ == "__main__":
    harness.run_main(main)
