#!/usr/bin/env python3
"""Runs checked player traffic on a local cluster, and kills a leader under load."""

import argparse
import os
import sys

import harness

OPERATIONS_PER_SECOND_PER_CORE = 6000
SESSIONS_PER_CORE = 10_000
DURATION_SECONDS = 15


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    options = parser.parse_args()
    core_count = min(len(os.sched_getaffinity(0)), 32)
    rate = core_count * OPERATIONS_PER_SECOND_PER_CORE
    print(f"starting {options.nodes} nodes with {options.shards} shards,"
          f" for {rate} operations/s on {core_count} cores", file=sys.stderr)
    with harness.start_cluster(options) as cluster:
        status = harness.run_with_failure(
            cluster,
            ["--workload", harness.WORKLOAD_DIRECTORY / "peak_recipes.toml", "--rate", rate,
             "--sessions", core_count * SESSIONS_PER_CORE, "--duration", DURATION_SECONDS,
             # With fewer cores than processes, polling would take time from the nodes.
             *(["--spin-us", 0] if core_count <= options.nodes + 1 else [])],
            harness.Failure(delay_seconds=DURATION_SECONDS / 3))
    print("The longest outage is the failover time. The latencies include the failover, and any"
          " stall of the one disk that all nodes share.")
    return status


if __name__ == "__main__":
    harness.run_main(main)
