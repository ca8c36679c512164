#!/usr/bin/env python3
"""Runs a workload on a new local cluster, and stops the leader of shard 0 during it.

Other options, such as --workload and --json, are passed to tandemkv-bench.
"""

import argparse

import harness


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--phase", default="", help="default: the first phase")
    parser.add_argument("--delay", type=float, default=3, help="seconds from the phase's start")
    parser.add_argument("--down", type=float, default=3, help="seconds until the node is back")
    parser.add_argument("--silent", action="store_true", help="SIGSTOP instead of SIGKILL")
    options, arguments = parser.parse_known_args()
    failure = harness.Failure(options.phase, options.delay, options.down, options.silent)
    with harness.start_cluster(options) as cluster:
        return harness.run_with_failure(cluster, arguments, failure)


if __name__ == "__main__":
    harness.run_main(main)
