#!/usr/bin/env python3
"""Measures the other players' p99 during a fault, as a multiple of their p99 before it.

It takes the options of reference_run.py, and defaults to the dense shape. The fault "none" is the
control. Exits with 1 if the ratio of any interval exceeds 2, or an operation of the others fails.
"""

import argparse
import contextlib
import os
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import harness
import monitored_cluster
import reference_run
from machine_counters import read_machine_counters

MAX_RATIO = 2
NORMAL_SECONDS = 8
INTERVAL_SECONDS = 2
LAG_SECONDS = 6
SPECIAL_LOAD_THREAD_COUNT = 2
DEFAULT_ARGUMENTS = ["--shape=dense", "--duration=22", "--server-cores=6", "--rate=60000",
                     f"--workload={harness.WORKLOAD_DIRECTORY / 'beside_fault.toml'}"]


@dataclass
class Run:
    cluster: harness.LocalCluster
    server_cores: list[int]
    node_id: int  # A follower of shard 0.
    fault_seconds: float


# A fault is entered before the run. It yields the function that injects and then describes it.
Injection = Iterator[Callable[[], str]]


@contextlib.contextmanager
def prepare_control(_: Run) -> Injection:
    yield lambda: "no fault"


@contextlib.contextmanager
def prepare_failover(run: Run) -> Injection:
    def kill_node() -> str:
        run.cluster.kill_node(run.node_id)
        return f"killed node {run.node_id}"

    yield kill_node


def watch_transfers(run: Run, start_transfers: Callable[[], object]) -> str:
    start_time = time.monotonic()
    start_transfers()
    byte_count, end_time = 0.0, start_time
    while time.monotonic() < start_time + run.fault_seconds:
        previous_count, byte_count = byte_count, sum(
            metrics["sent_snapshot_bytes_total"]
            for metrics in monitored_cluster.read_metrics(run.cluster))
        end_time = time.monotonic() if byte_count > previous_count else end_time
        time.sleep(0.5)
    return f"sent {byte_count / 1e6:.0f} MB in {end_time - start_time:.1f} s"


@contextlib.contextmanager
def prepare_rebuild(run: Run) -> Injection:
    def restart_node() -> None:
        options = run.cluster.options
        with harness.restrict_cores(run.server_cores), monitored_cluster.delay_wal_writes(
                options.wal_delay_us, options.wal_stall_ms):
            run.cluster.start_nodes()

    run.cluster.kill_node(run.node_id)
    shutil.rmtree(run.cluster.directory / f"node-{run.node_id}" / "data")
    yield lambda: watch_transfers(run, restart_node)


@contextlib.contextmanager
def prepare_drain(run: Run) -> Injection:
    yield lambda: watch_transfers(run, lambda: run.cluster.run_tandemkv(
        "node", "drain", run.node_id, "--no-wait", "--config", run.cluster.get_config_path()))


def load_special_workload(run: Run, name: str, phases: str) -> Callable[[], harness.Report]:
    """Returns the function that runs it, in a process that does not delay the others' generator."""
    command = [
        *run.cluster.get_benchmark_command(), "--workload", harness.WORKLOAD_DIRECTORY / name,
        "--run-id=special", f"--threads={SPECIAL_LOAD_THREAD_COUNT}",
        f"--first-core={sorted(os.sched_getaffinity(0))[-SPECIAL_LOAD_THREAD_COUNT]}",
        f"--duration={run.fault_seconds}", "--set=warmup_seconds=0", f"--set=phases={phases}",
        "--set=groups.players.rate=10", "--set=groups.players.session_count=1000"]
    harness.run_command([*command, "--stages=load"])
    return lambda: harness.run_benchmark([*command, "--stages=run,audit"])


@contextlib.contextmanager
def prepare_lag(run: Run) -> Injection:
    run_writers = load_special_workload(
        run, "replication_lag.toml",
        f"[{{name='throttled',weight={LAG_SECONDS},throttle_entries_per_second=2000}},"
        f"{{name='after',weight={run.fault_seconds - LAG_SECONDS}}}]")
    yield lambda: f"lag of {run_writers()['peak_max_node_pending_entry_count']} entries"


@contextlib.contextmanager
def prepare_auction(run: Run) -> Injection:
    run_bidders = load_special_workload(run, "hot_auction.toml", "[{name='auction',weight=1}]")

    def run_auction() -> str:
        bids = run_bidders()["phases"]["auction"]["bidders"]["strong"]
        return (f"{bids['completed_ops_per_second']:.0f} bids/s with p99 {bids['p99_us']} us,"
                f" {bids['failed_count']} failed")

    yield run_auction


# The preparation of each fault, and the group of beside_fault.toml that counts as the others.
FAULTS = {"none": (prepare_control, "players"), "failover": (prepare_failover, "shard_0"),
          "rebuild": (prepare_rebuild, "players"), "drain": (prepare_drain, "players"),
          "lag": (prepare_lag, "players"), "auction": (prepare_auction, "players")}


def print_ratios(report: harness.Report, group: str) -> bool:
    """Returns whether the group kept MAX_RATIO in every interval, without a failed operation."""
    is_held = True
    for path in harness.P99_LIMITS_US:
        normal, *intervals = (groups[group][path] for groups in report["phases"].values())
        ratios = [row["p99_us"] / normal["p99_us"] for row in intervals]
        failed_count = sum(row["failed_count"] for row in (normal, *intervals))
        print(f"  {path} p99 {normal['p99_us']} us, then per {INTERVAL_SECONDS} s x",
              " ".join(f"{ratio:.1f}" for ratio in ratios) + f"; failed {failed_count}")
        is_held = is_held and max(ratios) <= MAX_RATIO and failed_count == 0
    return is_held


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=FAULTS, help="drain needs more than five --nodes")
    fault = parser.parse_args(sys.argv[1:2]).fault
    options, arguments = reference_run.parse_options(DEFAULT_ARGUMENTS + sys.argv[2:])
    interval_count = int(options.duration - NORMAL_SECONDS) // INTERVAL_SECONDS
    fault_seconds = interval_count * INTERVAL_SECONDS
    if fault_seconds <= LAG_SECONDS:
        parser.error(f"--duration={options.duration:g} must be at least"
                     f" {NORMAL_SECONDS + LAG_SECONDS + INTERVAL_SECONDS}")
    phases = f"{{name='before',weight={NORMAL_SECONDS}}}" + "".join(
        f",{{name='fault-{index:03}',weight={INTERVAL_SECONDS}}}"
        for index in range(interval_count))
    prepare_fault, group = FAULTS[fault]
    with reference_run.start_confined_cluster(options, options.server_cores) as (cluster, cores):
        command = reference_run.create_benchmark_command(
            cluster, options.rate, NORMAL_SECONDS + fault_seconds,
            ["--rate", options.rate, f"--set=phases=[{phases}]", *arguments,
             *(["--set=groups.shard_0.rate=1"] if group == "players" else [])])
        harness.run_command([*command, "--stages=load"])
        monitored_cluster.complete_checkpoints(cluster)
        shard = cluster.get_shard_statuses()[0]
        run = Run(cluster, cores, min(set(shard["voters"]) - {shard["leader"]}), fault_seconds)
        with prepare_fault(run) as inject_fault, ThreadPoolExecutor() as executor:
            time.sleep(options.rest_seconds)
            descriptions = []

            def start_fault() -> None:
                descriptions.append(executor.submit(inject_fault))
                reference_run.record_profile(options, cores, fault_seconds)

            start_steal_seconds = read_machine_counters(cluster.directory)["steal_seconds"]
            report = harness.run_benchmark([*command, "--stages=run,audit"], {"fault": start_fault})
            description = descriptions[0].result()
        steal_seconds = (read_machine_counters(cluster.directory)["steal_seconds"]
                         - start_steal_seconds)
    print(f"{fault}: {description}; outage {report['max_unavailable_ms']:.0f} ms;"
          f" steal {steal_seconds:.1f} s;"
          f" generator delay p99 {report['generator_delay_p99_us']} us;"
          f" failed in all groups {report['failed_operation_count']}",
          *(f"{code}={error['count']}" for code, error in report["errors"].items()))
    return int(not print_ratios(report, group))


if __name__ == "__main__":
    harness.run_main(main)
