#!/usr/bin/env python3
"""Takes the majority from half of the shards, and prints the latency of reads on another shard.

The same sessions also read from the unavailable shards, and a session has one request in flight.
"""

import argparse
import signal

import harness


def kill_majority(cluster: harness.LocalCluster) -> None:
    shards = cluster.get_shard_statuses()
    node_ids = sorted(set(range(1, cluster.options.nodes + 1)) - set(shards[0]["voters"]))[:3]
    for node_id in node_ids:
        cluster.send_signal(node_id, signal.SIGKILL)
    unavailable_count = sum(len(set(shard["voters"]) & set(node_ids)) == 3 for shard in shards)
    print(f"shards without a majority: {unavailable_count} of {len(shards)}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.set_defaults(nodes=10)
    options, benchmark_arguments = parser.parse_known_args()
    with harness.start_cluster(options) as cluster:
        report = harness.run_benchmark(
            [*cluster.get_benchmark_command(), "--workload",
             harness.WORKLOAD_DIRECTORY / "lost_majority.toml", *benchmark_arguments],
            {"outage": lambda: kill_majority(cluster), "after": cluster.start_nodes})
    reads = next(row for name, row in report["steps"].items() if name.startswith("read_own_state"))
    print(f"reads of the available shard: p50 {reads['p50_us']} us, p99 {reads['p99_us']} us, "
          f"{reads['failed_count']} of {reads['count']} failed")
    return 0


if __name__ == "__main__":
    harness.run_main(main)
