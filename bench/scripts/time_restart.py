#!/usr/bin/env python3
"""Restarts one node beside thousands of clients, each of which sends one request a second.

Prints how soon the node has its clients and its leaderships back, and its memory.
Further arguments go to tandemkv-bench. Exits with 1 if a request fails after the warm-up.
"""

import argparse
import concurrent.futures
import contextlib
import json
import math
import os
import select
import signal
import subprocess
import time

import harness
import monitored_cluster
import reference_run

NODE_ID = 2
SOCKETS_PER_WORKER = 18_000  # Below a usual limit of descriptors.
RESTART_DELAY_SECONDS = 2


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--clients", type=int, default=10_000)
    parser.add_argument("--crash", action="store_true", help="SIGKILL instead of SIGTERM")
    parser.add_argument("--duration", type=int, default=25, help="seconds after the warm-up")
    parser.add_argument("--server-cores", type=int, default=4, help="the generator has the rest")
    parser.add_argument("--threads", type=int, default=2, help="of each generator process")
    parser.set_defaults(nodes=3, shards=6, wal_delay_us=0, wal_stall_ms=0,
                        cluster_set=["settings.poll_duration=0us"])
    return parser.parse_known_args()


def read_node_metrics(cluster: harness.LocalCluster) -> dict[str, float]:
    return monitored_cluster.read_metrics(cluster)[NODE_ID - 1]


def restart_node(cluster: harness.LocalCluster, cores: list[int]) -> None:
    """Prints the node's progress once a second until the end of the run."""
    end_time = time.time() + cluster.options.duration
    time.sleep(RESTART_DELAY_SECONDS)
    print(f"before: {read_node_metrics(cluster)['connections']:.0f} connections")
    descriptor = os.pidfd_open(cluster.get_process_id(NODE_ID))
    cluster.send_signal(NODE_ID, signal.SIGKILL if cluster.options.crash else signal.SIGTERM)
    select.select([descriptor], [], [])
    os.close(descriptor)
    time.sleep(1)
    start_time = time.time()
    with harness.restrict_cores(cores), concurrent.futures.ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_nodes)
        while time.time() < end_time - 1:
            time.sleep(-(time.time() - start_time) % 1)
            with contextlib.suppress(OSError):  # The node does not listen yet.
                metrics = read_node_metrics(cluster)
                print(f"{time.time() - start_time:4.1f} s:",
                      f"{metrics['connections']:.0f} connections,",
                      f"{metrics.get('datagram_streams', 0):.0f} over UDP,",
                      f"{metrics['leaders']:.0f} leaders,",
                      f"{metrics['resident_bytes'] / 2**20:.0f} MiB,",
                      f"{metrics['cpu_seconds_total']:.1f} s of CPU")
        start.result()


def main() -> int:
    options, arguments = parse_options()
    worker_count = math.ceil(options.clients * options.nodes / SOCKETS_PER_WORKER)
    with reference_run.start_confined_cluster(options, options.server_cores) as (cluster, cores):
        command = [*map(str, cluster.get_benchmark_command()), "--run-id=restart", "--spin-us=0",
                   f"--workload={harness.WORKLOAD_DIRECTORY / 'peak.toml'}",
                   f"--rate={options.clients}", f"--sessions={2 * options.clients}",
                   f"--threads={options.threads}", *arguments]
        harness.run_command([*command, "--stages=load"])
        results = [cluster.directory / f"result-{index}" for index in range(worker_count)]
        commands = [
            [*command, "--stages=run", f"--duration={options.duration}", f"--result={result}",
             f"--set=client_count={options.clients}", f"--worker-count={worker_count}",
             f"--worker-index={index}"] for index, result in enumerate(results)]
        with contextlib.ExitStack() as stack:
            workers = [stack.enter_context(subprocess.Popen(other, stdout=subprocess.DEVNULL))
                       for other in commands[1:]]
            for worker in workers:
                stack.callback(worker.kill)
            harness.run_benchmark(commands[0], {"": lambda: restart_node(cluster, cores)})
            for worker in workers:
                worker.wait()
        report = json.loads(harness.run_command(
            [command[0], "merge", *results, "--json"], accepted_statuses=(0, 1)))
    print(f"{harness.format_summary(report)}  violations {report['violation_count']}"
          f"  generator delay p99 {report['generator_delay_p99_us']} us")
    print("errors:", report["errors"])
    return 1 if report["failed_operation_count"] or report["violation_count"] else 0


if __name__ == "__main__":
    harness.run_main(main)
