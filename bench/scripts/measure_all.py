#!/usr/bin/env python3
"""Reproduces the figures of docs/performance.md, each section on new local clusters.

Prints one line per section. Latencies are p50/p99 in ms, and rates are operations per second.
The reports of each section, its plot and a copy of the lines go to the output directory.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import harness
from harness import LocalCluster, Report

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
LARGE_CLUSTER = {"nodes": 10, "shards": 400}
# With fewer threads, the generator's own queue determines the p99 on that cluster.
LARGE_THREAD_OPTION = "--threads=10"
SWEEP_RATES = [100_000, 200_000, 300_000, 450_000, 600_000, 750_000, 900_000]
MEBIBYTE = 1 << 20


@dataclass
class Section:
    """Runs benchmarks, and keeps their reports by name."""

    options: argparse.Namespace
    reports: dict[str, object] = field(default_factory=dict)

    def override_options(self, **overrides: object) -> argparse.Namespace:
        return argparse.Namespace(**(vars(self.options) | overrides))

    def start_cluster(
            self, **overrides: object) -> contextlib.AbstractContextManager[LocalCluster]:
        return harness.start_cluster(self.override_options(**overrides))

    def run_workload(self, cluster: LocalCluster, name: str, *arguments: object,
                     actions: harness.PhaseActions | None = None) -> Report:
        report = harness.run_benchmark(
            [*cluster.get_benchmark_command(), "--workload",
             harness.WORKLOAD_DIRECTORY / f"{name}.toml", *arguments,
             *self.options.benchmark_arguments], actions)
        self.reports[f"{len(self.reports)}-{name}"] = report
        return report

    def run_on_new_cluster(self, name: str, *arguments: object, **overrides: object) -> Report:
        with self.start_cluster(**overrides) as cluster:
            return self.run_workload(cluster, name, *arguments)

    def save_plot(self, name: str, document: object) -> None:
        path = self.options.output_directory / f"{name}.plot.json"
        path.write_text(json.dumps(document))
        if self.options.no_plots:
            return
        # The figures do not depend on the plot, which can be drawn later from the file.
        try:
            harness.run_command([SCRIPT_DIRECTORY / "plot.py", path, path.with_name(f"{name}.png")])
        except (OSError, RuntimeError) as error:
            print(f"warning: {name}.png was not drawn ({str(error).splitlines()[-1]}); install"
                  f" python3-matplotlib and pass {path} to plot.py", file=sys.stderr)


def choose_thread_option() -> str:
    """For loads whose operations cost the generator more than its default thread count assumes."""
    return f"--threads={max(len(os.sched_getaffinity(0)) * 3 // 8, 1)}"


def format_ms(latency_us: float) -> str:
    return f"{latency_us / 1000:.{0 if latency_us >= 20_000 else 2}f}"


def format_latency(row: Report, prefix: str = "") -> str:
    return f"{format_ms(row[f'{prefix}p50_us'])}/{format_ms(row[f'{prefix}p99_us'])}"


def format_rate(rate: float) -> str:
    return f"{rate / 1000:.{0 if rate >= 100_000 else 1}f}k"


def format_run(report: Report) -> str:
    return (f"{format_rate(report['completed_ops_per_second'])}"
            f" causal {format_latency(report, 'causal_')}"
            f" strong {format_latency(report, 'strong_')}"
            f" failed {report['failed_operation_count']}")


def format_efficiency(report: Report) -> str:
    return f"{format_rate(report['ops_per_server_core_second'])}/core"


def format_phases(report: Report, group: str, path: str, member: str = "p99_us") -> str:
    return f"{path} {member.removesuffix('_us')} " + " ".join(
        f"{phase} {format_ms(groups[group][path][member])}"
        for phase, groups in report["phases"].items())


def format_outage(report: Report) -> str:
    return (f"outage {report['max_unavailable_ms']:.0f} ms"
            f" lost {report['lost_causal_write_count']} failed {report['failed_operation_count']}")


def get_phase_end(report: Report, phase: str, group: str) -> float:
    """Returns the seconds from the start of the measured window to the end of phase."""
    end_seconds = 0.0
    for name, groups in report["phases"].items():
        row = groups[group]["causal"]
        end_seconds += (row["count"] - row["failed_count"]) / row["completed_ops_per_second"]
        if name == phase:
            break
    return round(end_seconds, 1)


def get_buckets(report: Report, start_seconds: float, end_seconds: float) -> list[Report]:
    return [bucket for bucket in report["timeline"]
            if start_seconds <= round(bucket["time_seconds"], 1) < end_seconds]


def get_completed_rate(buckets: Sequence[Report]) -> float:
    return 10 * statistics.fmean(bucket["completed_count"] for bucket in buckets)


def format_recovery(report: Report, start_seconds: float,
                    is_normal: Callable[[Report], bool]) -> str:
    """Formats the time from start_seconds until five consecutive intervals of 100 ms are normal."""
    states = [is_normal(bucket)
              for bucket in get_buckets(report, start_seconds, report["duration_seconds"])]
    for index in range(len(states) - 4):
        if all(states[index:index + 5]):
            return f"{index / 10:.1f} s"
    return "never"


def format_latency_recovery(report: Report, start_seconds: float,
                            normal_buckets: Sequence[Report]) -> str:
    """Normal means no failure, and at most twice the typical causal p99 of normal_buckets."""
    max_p99_us = 2 * statistics.median(bucket["causal_p99_us"] for bucket in normal_buckets)
    return "normal after " + format_recovery(
        report, start_seconds,
        lambda bucket: bucket["failed_count"] == 0 and bucket["causal_p99_us"] <= max_p99_us)


def compare_witnesses(section: Section, cluster: LocalCluster, rate: int) -> str:
    pairs = []
    for _ in range(section.options.repeats):
        fast, slow = (
            section.run_workload(cluster, "single_record", "--rate", rate,
                                 "--duration=3", "--idle-round-trip", *flags)
            for flags in (list[str](), ["--no-witnesses"]))
        pairs.append(f"{format_latency(fast, 'strong_')} vs {format_latency(slow, 'strong_')}"
                     f" = {fast['strong_p50_us'] / slow['strong_p50_us']:.2f}x")
    return (f"strong with vs without witnesses {'; '.join(pairs)}; fast share"
            f" {fast['fast_path_ratio']:.1%}; round trip {format_ms(fast['idle_round_trip_us'])}")


def measure_fast_path_loopback(section: Section) -> str:
    with section.start_cluster() as cluster:
        return compare_witnesses(section, cluster, 20_000)


def measure_fast_path_2ms(section: Section) -> str:
    with harness.start_delayed_cluster(section.options, round_trip_us=2000) as cluster:
        return compare_witnesses(section, cluster, 5_000)


def measure_fan_in(section: Section) -> str:
    with section.start_cluster() as cluster:
        reports = [section.run_workload(cluster, "single_record", "--set=client_count=2000",
                                        "--rate", rate, "--duration=4", choose_thread_option())
                   for rate in (50_000, 100_000, 200_000)]
    return "; ".join(f"{format_efficiency(report)} at {format_run(report)}" for report in reports)


def measure_auction(section: Section, name: str, *arguments: str) -> str:
    report = section.run_on_new_cluster(name, "--duration=12", *arguments)
    bids = report["phases"]["auction"]["bidders"]["strong"]
    return (f"{format_rate(bids['completed_ops_per_second'])} bids {format_latency(bids)};"
            f" others' {format_phases(report, 'players', 'causal')};"
            f" {format_phases(report, 'players', 'strong')};"
            f" failed {report['failed_operation_count']};"
            f" generator p99 delay {format_ms(report['generator_delay_p99_us'])}")


def measure_fast_path_return(section: Section) -> str:
    """Only the auction's record gets strong writes, so the timeline's fast share is its own."""
    report = section.run_on_new_cluster(
        "hot_auction", "--duration=8", "--set=groups.players.actions={purchase=0,trade=0,"
        "move_and_purchase=0,claim_drop=0}",
        "--set=phases=[{name='auction',weight=1},"
        "{name='after',weight=1,rate_factors={bidders=0.0003,watchers=0}}]")
    fast_times = [bucket["time_seconds"] - 4 for bucket in get_buckets(report, 4, 8)
                  if bucket["fast_path_ratio"] >= 0.5]
    bids = report["phases"]["after"]["bidders"]["strong"]
    return (f"most bids are fast {min(fast_times, default=float('inf')):.1f} s after the end;"
            f" {bids['fast_path_count']} of {bids['count']} later bids are fast")


def measure_lag(section: Section, name: str, *arguments: str) -> str:
    report = section.run_on_new_cluster("replication_lag", *arguments)
    section.save_plot(name, report)
    start_seconds = get_phase_end(report, "before", "players")
    end_seconds = get_phase_end(report, "throttled", "players")
    samples = [sample for sample in report["resources"]
               if start_seconds <= sample["time_seconds"] <= end_seconds]
    node_mib, client_mib = (
        (max(sample[member] for sample in samples) - samples[0][member]) / MEBIBYTE
        for member in ("max_node_resident_bytes", "client_resident_bytes"))
    return (f"backlog {report['peak_max_node_pending_entry_count']}; growth: node {node_mib:.0f}"
            f" MiB, client {client_mib:.0f} MiB; independent"
            f" {format_phases(report, 'players', 'causal')}; "
            + format_latency_recovery(report, end_seconds, get_buckets(report, 0, start_seconds)))


def measure_leader_crash(section: Section) -> str:
    with section.start_cluster() as cluster:
        report = section.run_workload(cluster, "leader_crash", actions={
            "stalled": lambda: harness.inject_failure(cluster, harness.Failure(delay_seconds=0.8))})
    section.save_plot("leader-crash", report)
    return format_outage(report)


def measure_node_failure(section: Section) -> str:
    with section.start_cluster(**LARGE_CLUSTER) as cluster:
        node_ids = []

        def choose_follower() -> None:
            shard = cluster.get_shard_statuses()[1]
            node_ids.extend(sorted(set(shard["voters"]) - {shard["leader"]}))

        report = section.run_workload(
            cluster, "node_failure", "--sessions=500000", LARGE_THREAD_OPTION, actions={
                "before": choose_follower,
                "failover": lambda: cluster.send_signal(node_ids[0], signal.SIGKILL),
                "rebuild": cluster.start_nodes})
    section.save_plot("node-failure", report)
    return (f"unaffected {format_phases(report, 'unaffected', 'causal')};"
            f" {format_phases(report, 'unaffected', 'causal', 'max_us')}; {format_outage(report)}")


def format_degradation(report: Report) -> str:
    return (f"{format_phases(report, 'players', 'causal')};"
            f" {format_phases(report, 'players', 'strong', 'p50_us')};"
            f" {format_phases(report, 'players', 'strong')};"
            f" failed {report['failed_operation_count']}")


def measure_slow_follower(section: Section) -> str:
    """A node that leads no shard runs for only 10 ms of every 100 ms."""
    with section.start_cluster(shards=4) as cluster:
        leaders = {shard["leader"] for shard in cluster.get_shard_statuses()[:4]}
        node_id = min(set(range(1, section.options.nodes + 1)) - leaders)

        def slow_node() -> None:
            for _ in range(50):
                cluster.send_signal(node_id, signal.SIGSTOP)
                time.sleep(0.09)
                cluster.send_signal(node_id, signal.SIGCONT)
                time.sleep(0.01)

        return format_degradation(section.run_workload(
            cluster, "degraded", actions={"onset": slow_node}))


def measure_three_of_five(section: Section) -> str:
    with section.start_cluster() as cluster:
        def kill_two_nodes() -> None:
            for node_id in (1, 2):
                cluster.send_signal(node_id, signal.SIGKILL)

        return format_degradation(section.run_workload(
            cluster, "degraded", actions={"onset": kill_two_nodes, "after": cluster.start_nodes}))


def measure_overload(section: Section) -> str:
    """The nodes share two cores, so that the generator can offer three times their capacity."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        raise RuntimeError(f"this section needs 4 cores, but has {len(cores)}")
    arguments = ["--sessions=100000", f"--threads={min(len(cores) - 2, 12)}"]

    def run_at_rate(name: str, rate: int, duration_seconds: int) -> Report:
        with harness.restrict_cores(cores[:2]), section.start_cluster(pin_cores=False) as cluster:
            with harness.restrict_cores(cores[2:]):
                return section.run_workload(
                    cluster, name, *arguments, "--rate", rate, "--duration", duration_seconds)

    # The highest completed rate counts even if it came with refusals or a long queue.
    rate, capacity, offered_rate = 100_000, 0.0, 0.0
    while capacity >= 0.9 * offered_rate:
        rate = rate * 3 // 2
        report = run_at_rate("peak", rate, 3)
        capacity = max(capacity, report["completed_ops_per_second"])
        offered_rate = report["offered_ops_per_second"]
    report = run_at_rate("overload", round(rate * capacity / offered_rate / 2), 20)
    section.save_plot("overload", report)
    paths = report["phases"]["overload"]["players"]
    offered_rate = (paths["causal"]["count"] + paths["strong"]["count"]) / 5
    completed_rate = get_completed_rate(get_buckets(report, 5, 10))
    errors = {code: error["count"] for code, error in report["errors"].items()}
    sustained = run_at_rate("peak", round(2 * capacity), 60)
    return (f"at 2x for 60 s: {sustained['completed_ops_per_second'] / capacity:.0%} completed,"
            f" with a causal p99 of {format_ms(sustained['causal_completed_p99_us'])};"
            f" capacity {format_rate(capacity)}; offered {offered_rate / capacity:.1f}x; completed"
            f" {completed_rate / capacity:.0%}; generator p99 delay"
            f" {format_ms(report['generator_delay_p99_us'])};"
            f" {format_latency_recovery(report, 10, get_buckets(report, 0, 5))}; errors {errors}")


def measure_connection_storm(section: Section) -> str:
    report = section.run_on_new_cluster(
        "connection_storm", "--duration=6", choose_thread_option())
    section.save_plot("connection-storm", report)
    first_buckets = get_buckets(report, 0, 1)
    share = get_completed_rate(first_buckets) / report["offered_ops_per_second"]
    worst_p99_us = max(bucket["causal_p99_us"] for bucket in first_buckets)
    return (f"first second: {share:.0%} completed, worst causal p99 {format_ms(worst_p99_us)};"
            f" {format_latency_recovery(report, 0, get_buckets(report, 3, 6))};"
            f" whole run {format_run(report)}")


def measure_mass_expiry(section: Section) -> str:
    """The background expiry finds only records that a checkpoint has stored."""
    report = section.run_on_new_cluster(
        "mass_expiry", "--duration=14", "--set=records.token.ttl_ms=10000",
        cluster_set=["settings.checkpoint_interval=4s", *section.options.cluster_set])
    section.save_plot("mass-expiry", report)
    p99s_us = [bucket["causal_p99_us"] for bucket in report["timeline"]]
    return (f"{format_run(report)}; causal p99 per 100 ms: median"
            f" {format_ms(statistics.median(p99s_us))}, worst {format_ms(max(p99s_us))}")


def measure_shapes(section: Section) -> str:
    return "; ".join(
        f"{name} {format_run(section.run_on_new_cluster(name, '--duration=5'))}"
        for name in ("half_strong", "all_strong", "shard_hopping", "strong_after_causal"))


def measure_large_values(section: Section) -> str:
    report = section.run_on_new_cluster("large_values", "--duration=8")
    return "; ".join(
        f"{group} causal {format_latency(paths['causal'])} strong {format_latency(paths['strong'])}"
        for group, paths in report["phases"]["large"].items()
    ) + f"; failed {report['failed_operation_count']}"


def measure_idle(section: Section) -> str:
    results = []
    for size in ({"nodes": 5, "shards": 16}, LARGE_CLUSTER):
        with section.start_cluster(**size) as cluster:
            section.run_workload(cluster, "single_record", "--duration=1", "--rate=10000")
            time.sleep(2)
            start_cpu_seconds = cluster.get_cpu_seconds()
            time.sleep(5)
            share = (cluster.get_cpu_seconds() - start_cpu_seconds) / 5 / size["nodes"]
        results.append(f"{size['shards']} shards: {share:.2%} of a core per node")
    return "; ".join(results)


def measure_tls(section: Section) -> str:
    pairs = [[section.run_on_new_cluster(
        "single_record", "--rate=1400000", "--duration=3",
        "--set=submit_interval_us=1000", tls=has_tls) for has_tls in (True, False)]
        for _ in range(section.options.repeats)]
    return "saturated, with vs without TLS " + "; ".join(
        " vs ".join(format_rate(report["completed_ops_per_second"]) for report in pair)
        for pair in pairs)


def run_peak(section: Section, rate: int, duration_seconds: float) -> Report:
    return section.run_on_new_cluster(
        "peak", "--rate", rate, "--duration", duration_seconds,
        LARGE_THREAD_OPTION, **LARGE_CLUSTER,
        cluster_set=["settings.memory_bytes=11GiB", *section.options.cluster_set])


def measure_sweep(section: Section) -> str:
    reports = [run_peak(section, rate, 6) for rate in section.options.sweep_rates]
    section.save_plot("latency-by-load", reports)
    return "rate, per core, causal, strong, failed: " + "; ".join(
        f"{format_rate(report['completed_ops_per_second'])}"
        f" {format_rate(report['ops_per_server_core_second'])} {format_latency(report, 'causal_')}"
        f" {format_latency(report, 'strong_')} {report['failed_operation_count']}"
        for report in reports)


def measure_peak(section: Section) -> str:
    report = run_peak(section, section.options.peak_rate, section.options.peak_seconds)
    section.save_plot("peak", report)
    return (f"{format_run(report)}; {format_efficiency(report)};"
            f" fsync p99 {format_ms(report['fsync_p99_us'])}; {format_outage(report)}")


def measure_main_job_crash(section: Section) -> str:
    with section.start_cluster() as cluster:
        report = section.run_workload(
            cluster, "peak", "--rate=200000", actions={
                "": lambda: harness.inject_failure(cluster, harness.Failure(delay_seconds=20))})
    return f"{format_run(report)}; {format_outage(report)}"


def measure_baseline(section: Section) -> str:
    if section.options.baseline_directory is None:
        raise RuntimeError("this section needs --baseline-directory")
    directories = {"baseline": section.options.baseline_directory,
                   "current": section.options.bin_directory}
    results: dict[str, list[str]] = {}
    for rate in (200_000, 700_000):
        for name, directory in section.options.repeats * list(directories.items()):
            report = section.run_on_new_cluster(
                "peak", "--rate", rate, "--sessions=500000", "--duration=10",
                bin_directory=directory)
            results.setdefault(f"{name} at {format_rate(rate)}", []).append(
                format_latency(report, "causal_") if rate == 200_000
                else format_rate(report["completed_ops_per_second"]))
    return "; ".join(f"{name}: {' '.join(values)}" for name, values in results.items())


def measure_peers(section: Section, shape: str, *arguments: str) -> str:
    options = section.options
    path = options.output_directory / f"peers-{shape}.json"
    table = harness.run_command([
        SCRIPT_DIRECTORY / "compare_peers.py", "--shapes", shape, "--output", path, *arguments,
        *(f"--{name.replace('_', '-')}={getattr(options, name)}"
          for name in ("bin_directory", "temporary_directory", "base_port", "peer_directory",
                       "nodes", "shards", "repeats")
          if getattr(options, name) is not None),
        *(f"--{name.replace('_', '-')}" for name in ("tls", "pin_cores") if getattr(options, name)),
        *(f"--cluster-set={assignment}" for assignment in options.cluster_set),
        *options.benchmark_arguments])
    path.with_suffix(".md").write_text(table)
    return "per server core-second, at the highest rate within the limits: " + "; ".join(
        contender["system_name"] + "".join(
            f" {format_rate(report['ops_per_server_core_second'])}"
            for report in contender["reports"])
        for contender in json.loads(path.read_text()))


DEFAULT_SECTIONS: dict[str, Callable[[Section], str]] = {
    "fast_path_loopback": measure_fast_path_loopback,
    "fast_path_2ms": measure_fast_path_2ms,
    "fan_in": measure_fan_in,
    "auction": lambda section: measure_auction(section, "hot_auction"),
    "auction_1000_bidders": lambda section: measure_auction(
        section, "hot_auction", "--set=groups.bidders.session_count=1000"),
    "auction_escrow": lambda section: measure_auction(section, "hot_auction_escrow", "--threads=6"),
    "fast_path_return": measure_fast_path_return,
    "lag": lambda section: measure_lag(section, "replication-lag"),
    "lag_tenfold": lambda section: measure_lag(
        section, "replication-lag-tenfold", "--set=groups.writers.rate=300000"),
    "leader_crash": measure_leader_crash,
    "node_failure": measure_node_failure,
    "slow_follower": measure_slow_follower,
    "three_of_five": measure_three_of_five,
    "overload": measure_overload,
    "connection_storm": measure_connection_storm,
    "mass_expiry": measure_mass_expiry,
    "shapes": measure_shapes,
    "large_values": measure_large_values,
    "idle": measure_idle,
    "tls": measure_tls,
}
# These take several minutes each, and run only when named.
LONG_SECTIONS: dict[str, Callable[[Section], str]] = {
    "sweep": measure_sweep,
    "peak": measure_peak,
    "main_job_crash": measure_main_job_crash,
    "baseline": measure_baseline,
    "peers_multiplexed": lambda section: measure_peers(section, "multiplexed"),
    "peers_fan_in": lambda section: measure_peers(section, "fan-in"),
}
SECTIONS = DEFAULT_SECTIONS | LONG_SECTIONS


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, allow_abbrev=False,
        epilog="Other options go to tandemkv-bench, such as --rate-factor for a smaller machine.")
    harness.add_cluster_options(parser)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--sections", nargs="+", choices=SECTIONS, default=list(DEFAULT_SECTIONS),
                        metavar="NAME", help=f"default: {', '.join(DEFAULT_SECTIONS)};"
                        f" long ones: {', '.join(LONG_SECTIONS)}")
    parser.add_argument("--repeats", type=int, default=3, help="of alternating runs")
    parser.add_argument("--no-plots", action="store_true", help="plots need python3-matplotlib")
    parser.add_argument("--sweep-rates", type=int, nargs="+", default=SWEEP_RATES)
    parser.add_argument("--peak-rate", type=int, default=900_000)
    parser.add_argument("--peak-seconds", type=float, default=300)
    parser.add_argument("--baseline-directory", type=Path, help="holds the baseline's programs")
    parser.add_argument("--peer-directory", type=Path, help="see compare_peers.py")
    options, arguments = parser.parse_known_args()
    options.benchmark_arguments = arguments
    return options


def main() -> int:
    options = parse_options()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    status = 0
    for name in options.sections:
        section = Section(options)
        start_time = time.monotonic()
        try:
            summary = SECTIONS[name](section)
        except RuntimeError as error:
            summary, status = f"FAILED: {error}", 1
        line = f"{name} ({time.monotonic() - start_time:.0f} s): {summary}"
        print(line, flush=True)
        (options.output_directory / f"{name}.json").write_text(json.dumps(section.reports))
        with (options.output_directory / "summary.txt").open("a") as summary_file:
            print(line, file=summary_file)
    return status


if __name__ == "__main__":
    harness.run_main(main)
