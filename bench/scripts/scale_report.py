#!/usr/bin/env python3
"""Prints where the time went and who failed in a run of scale_run.py, as Markdown tables."""

import argparse
import bisect
import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from machine_sampler import CPU_STATES

SHARE_NAMES = ("own code", "own system calls", "other programs and interrupts", "stolen",
               "idle with disk I/O", "idle")
STEP_EVENTS = ("serve", "created", "load", "loaded", "run", "schedule", "audited", "reported")
COUNTER_PREFIXES = ("elections_total", "leadership_transfers_total", "tls_handshakes_total",
                    "refused_requests_total", "fast_path_verdicts_total", "lock_timeouts_total",
                    "datagram_retransmitted", "datagram_dropped", "datagram_moves")
REPORTED_STEPS = ("purchase.0", "trade.1", "change_player.1")
TIMEOUT_SECONDS = 2  # Of the workloads' requests.
MAX_ROW_COUNT = 6

Window = tuple[float, float]


@dataclass
class MachineLog:
    directory: Path
    lines: list[dict]

    def __post_init__(self) -> None:
        self.events = {line["event"]: line for line in reversed(self.lines)}  # The first of each.
        self.name, self.role = self.lines[0]["host"], self.lines[0]["role"]
        self.samples = [line for line in self.lines if line["event"] == "sample"]
        self.election_times: defaultdict[int | None, list[float]] = defaultdict(list)
        for path in self.directory.glob("server-*.out"):
            for time, shard in re.findall(r"(?m)^\[(.*?)\].* leads shard (\d+) ", path.read_text()):
                self.election_times[int(shard)].append(
                    datetime.fromisoformat(time + self.lines[0]["time_zone"]).timestamp())

    def list_samples(self, window: Window) -> list[dict]:
        return [sample for sample in self.samples if window[0] <= sample["time"] <= window[1]]

    def compute_rates(self, window: Window) -> dict[str, float] | None:
        """Returns each counter's increase per second, or None without two samples in window."""
        samples = self.list_samples(window)
        if len(samples) < 2 or samples[-1]["own_user"] < samples[0]["own_user"]:
            return None  # The latter after a restart.
        first, last = samples[0], samples[-1]
        return {name: (last[name] - first[name]) / (last["time"] - first["time"])
                for name in first if name != "event"}

    def describe_cpu(self, window: Window) -> str:
        """Returns the name, the busy and stolen percentages, and the longest pause."""
        rates = self.compute_rates(window)
        if not rates:
            return f"{self.name} (down)"
        shares = compute_shares(rates)
        pause_ms = max(sample["pause_ms"] for sample in self.list_samples(window))
        return f"{self.name} ({sum(shares[:4]):.0f}; {shares[3]:.0f}; {pause_ms:,})"

    def count_increases(self, window: Window) -> Counter[str]:
        """Returns the growth of the nodes' counters."""
        increases: Counter[str] = Counter()
        previous: defaultdict[tuple[int, str], float] = defaultdict(float)
        for line in self.lines:
            for name, value in line["values"].items() if line["event"] == "metrics" else ():
                if window[0] < line["time"] <= window[1]:
                    increases[name] += max(value - previous[line["node"], name], 0)
                previous[line["node"], name] = value
        return increases


@dataclass
class Failures:
    """The failed operations of one generator that were due in one second."""
    time: float
    generator: MachineLog
    shard: int | None  # Of the first key. None if the generator did not send them.
    message: str
    count: int


def read_machine_log(path: Path) -> MachineLog:
    return MachineLog(path.parent, [json.loads(line) for line in path.read_text().splitlines()])


def read_json_files(directory: Path, name: str) -> list[dict]:
    return [json.loads(text) for path in directory.glob(f"*/{name}.out")
            if (text := path.read_text())]


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[max(-(-len(values) * percent // 100) - 1, 0)]


def format_spread(values: list[float], digit_count: int = 0) -> str:
    return "; ".join(f"{get_percentile(values, percent):,.{digit_count}f}"
                     for percent in (50, 90, 100))


def format_latencies(row: dict) -> str:
    return f"{row['p50_us'] / 1000:.1f}; {row['p99_us'] / 1000:.1f}"


def compute_shares(rates: dict[str, float]) -> list[float]:
    """Returns the percentages of SHARE_NAMES."""
    total = sum(rates[state] for state in CPU_STATES)
    named = [rates[name] for name in ("own_user", "own_system", "steal", "iowait", "idle")]
    return [100 * seconds / total for seconds in (*named[:2], total - sum(named), *named[2:])]


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |")


def print_heading(*names: str) -> None:
    print()
    print_row(*names)
    print("|" + "---|" * len(names))


def print_completion_times(machines: list[MachineLog]) -> None:
    print_heading("Event", "Machines", "Seconds until 50%; 90%; all", "Last machines")
    start_time = min(machine.lines[0]["time"] for machine in machines)
    for event in STEP_EVENTS:
        times = sorted((machine.events[event]["time"] - start_time, machine.name)
                       for machine in machines if event in machine.events)
        if times:
            print_row(event, len(times), format_spread([time for time, _ in times], 1),
                      ", ".join(name for _, name in times[-3:]))


def print_usage(machines: list[MachineLog], windows: dict[str, Window]) -> None:
    print_heading("Phase", "Role", *(f"{name}, %" for name in SHARE_NAMES),
                  "Busy %: 50%; 90%; highest", "Sent packets/s", "Sent; written MB/s",
                  "Disk busy, %", "Busiest machines (busy %; stolen %; pause, ms)")
    for phase, window in windows.items():
        for role in ("server", "generator"):
            rates = [(machine, rate) for machine in machines
                     if machine.role == role and (rate := machine.compute_rates(window))]
            if not rates:
                continue
            mean = {name: sum(rate[name] for _, rate in rates) / len(rates) for name in rates[0][1]}
            rates.sort(key=lambda item: sum(compute_shares(item[1])[4:]))
            print_row(phase, role, *(f"{share:.0f}" for share in compute_shares(mean)),
                      format_spread([sum(compute_shares(rate)[:4]) for _, rate in rates]),
                      format_spread([rate["sent_packets"] for _, rate in rates]),
                      f"{mean['sent_bytes'] / 1e6:.1f}; {mean['disk_bytes'] / 1e6:.1f}",
                      f"{100 * mean['disk_busy_seconds']:.0f}",
                      ", ".join(machine.describe_cpu(window) for machine, _ in rates[:3]))


def print_counters(machines: list[MachineLog], windows: dict[str, Window]) -> None:
    totals: list[Counter[str]] = [
        sum((machine.count_increases(window) for machine in machines), Counter())
        for window in windows.values()]
    print_heading("Counter of the nodes", *windows)
    for name in sorted(set().union(*totals)):
        if name.startswith(COUNTER_PREFIXES):
            print_row(name, *(f"{total[name]:,.0f}" for total in totals))
    print_row("Mean WAL sync, ms", *(
        f"{1000 * total['wal_sync_seconds_sum'] / max(total['wal_sync_seconds_count'], 1):.2f}"
        for total in totals))


def list_failures(machines: list[MachineLog], start_time: float) -> list[Failures]:
    return [Failures(start_time + second, machine, shard, event["messages"][index], count)
            for machine in machines if (event := machine.events.get("failures"))
            for second, shard, index, count in event["counts"]]


def group_failures(failures: Iterable[Failures],
                   get_key: Callable[[Failures], object]) -> list[tuple[int, list[Failures]]]:
    """Returns each group's count and rows, the largest first."""
    groups: defaultdict[object, list[Failures]] = defaultdict(list)
    for row in failures:
        groups[get_key(row)].append(row)
    return sorted(((sum(row.count for row in rows), rows) for rows in groups.values()),
                  key=lambda group: -group[0])


def split_episodes(failures: list[Failures]) -> list[list[Failures]]:
    """An episode ends at TIMEOUT_SECONDS without a failure."""
    episodes: list[list[Failures]] = []
    for row in sorted(failures, key=lambda row: row.time):
        if not episodes or row.time > episodes[-1][-1].time + TIMEOUT_SECONDS:
            episodes.append([])
        episodes[-1].append(row)
    return episodes


def take_largest_episode(failures: list[Failures]) -> tuple[bool, list[Failures]]:
    """Removes the largest episode of one generator or shard. The flag is true for a generator."""
    candidates = [
        (is_generator, episode)
        for is_generator, groups in (
            (False, group_failures((row for row in failures if row.shard is not None),
                                   lambda row: row.shard)),
            (True, group_failures(failures, lambda row: row.generator.name)))
        for _, rows in groups for episode in split_episodes(rows)]
    is_generator, episode = max(candidates, key=lambda item: sum(row.count for row in item[1]))
    taken_ids = set(map(id, episode))
    failures[:] = [row for row in failures if id(row) not in taken_ids]
    return is_generator, episode


def find_leader(machines: list[MachineLog], shard: int | None, time: float) -> MachineLog:
    """Returns the machine that last won an election of shard before time."""
    return max(machines, key=lambda machine: max(
        (start for start in machine.election_times.get(shard, ()) if start <= time), default=0))


def print_failures(machines: list[MachineLog], schedule: dict) -> None:
    times, phases = schedule["times"], schedule["phases"]
    failures = list_failures(machines, times[0])

    def get_phase(row: Failures) -> str:
        return phases[bisect.bisect_right(times[1:-1], row.time)]

    print_heading("Message", *phases)
    for _, rows in group_failures(failures, lambda row: row.message)[:3 * MAX_ROW_COUNT]:
        print_row(rows[0].message,
                  *(f"{sum(row.count for row in rows if get_phase(row) == phase):,}"
                    for phase in phases))
    print_heading("Phase", "Seconds", "Failures", "Source", "Generators; shards",
                  "The generator, or the leader at the midpoint (busy %; stolen %; pause, ms)",
                  "Most frequent message")
    for phase in phases:
        remaining = [row for row in failures if get_phase(row) == phase]
        for _ in range(MAX_ROW_COUNT):
            if not remaining:
                break
            is_generator, rows = take_largest_episode(remaining)
            first, last = rows[0], rows[-1]
            machine = (first.generator if is_generator
                       else find_leader(machines, first.shard, (first.time + last.time + 1) / 2))
            window = (first.time - TIMEOUT_SECONDS, last.time + 1 + TIMEOUT_SECONDS)
            print_row(phase, f"{first.time - times[0]:.0f} to {last.time + 1 - times[0]:.0f}",
                      f"{sum(row.count for row in rows):,}",
                      "generator" if is_generator else f"shard {first.shard}",
                      f"{len({row.generator.name for row in rows})}; "
                      f"{len({row.shard for row in rows})}",
                      machine.describe_cpu(window),
                      group_failures(rows, lambda row: row.message)[0][1][0].message)
        if remaining:
            print_row(phase, "", f"{sum(row.count for row in remaining):,}", "others", "", "", "")


def read_generator_reports(machines: list[MachineLog]) -> list[tuple[MachineLog, dict]]:
    return [(machine, json.loads(text)) for machine in machines if machine.role == "generator"
            and (text := (machine.directory / "run.out").read_text())]


def print_outages(machines: list[MachineLog], schedule: dict) -> None:
    """Each generator reports only its longest outage of each shard."""
    times = schedule["times"]
    outages: defaultdict[int, defaultdict[int, list[float]]] = defaultdict(
        lambda: defaultdict(list))
    for _, report in read_generator_reports(machines):
        for shard, start_seconds, duration_ms in report["outages"]:
            phase_index = bisect.bisect_right(times[1:-1], times[0] + start_seconds)
            outages[phase_index][shard].append(duration_ms)
    print_heading("Phase", "Shard with an outage", "Generators that saw it",
                  "Duration, ms: 50%; 90%; longest")
    for phase_index, shards in sorted(outages.items()):
        for shard in sorted(shards, key=lambda shard: -sum(shards[shard]))[:MAX_ROW_COUNT]:
            print_row(schedule["phases"][phase_index], shard, len(shards[shard]),
                      format_spread(shards[shard]))


def print_lateness(machines: list[MachineLog], window: Window) -> None:
    reports = read_generator_reports(machines)
    reports.sort(key=lambda item: -item[1]["generator_delay_p99_us"])
    print_heading("Latest generators (busy %; stolen %; pause, ms)", "Own delay p99, ms",
                  "Causal p99, ms", "Failed")
    for machine, report in reports[:MAX_ROW_COUNT] + [reports[len(reports) // 2]]:
        print_row(machine.describe_cpu(window), f"{report['generator_delay_p99_us'] / 1000:.1f}",
                  f"{report['causal_p99_us'] / 1000:.1f}", f"{report['failed_operation_count']:,}")


def print_latencies(directory: Path, phases: list[str]) -> None:
    report = read_json_files(directory, "report")[0]
    print_heading("Phase", "Players' causal p50; p99, ms", "Strong", *REPORTED_STEPS,
                  "Median probe p50; p80; p99", "Failed, of all operations")
    for phase in phases:
        probes = read_json_files(directory, f"probe-{phase}")
        groups, steps = report["phases"][phase], report["phase_steps"][phase]
        rows = [group[path] for group in groups.values() for path in ("causal", "strong")
                if path in group]
        print_row(phase, format_latencies(groups["players"]["causal"]),
                  format_latencies(groups["players"]["strong"]),
                  *(format_latencies(steps[name]) if name in steps else ""
                    for name in REPORTED_STEPS),
                  "; ".join(f"{get_percentile([probe[name] for probe in probes], 50) / 1000:.1f}"
                            for name in ("p50_us", "p80_us", "p99_us") if probes),
                  f"{sum(row['failed_count'] for row in rows):,} of "
                  f"{sum(row['count'] for row in rows):,}")
    print()
    for name in ("fast_path_ratio", "conflict_free_fast_path_ratio", "max_unavailable_ms",
                 "late_worker_count", "audit_scope",
                 "violation_count"):
        print(f"{name}: {report[name]}")
    for name in ("replication_lag", "hot_auction"):
        for event in read_json_files(directory, name):
            print(f"{name}: {event['completed_ops_per_second']:,.0f} operations/s, "
                  f"{event['failed_operation_count']:,} failed, "
                  f"{event['peak_max_node_pending_entry_count']:,} pending entries, "
                  f"audit_scope {event['audit_scope']}, {event['violation_count']} violations")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds each machine's output directory")
    directory = parser.parse_args().directory
    machines = [read_machine_log(path) for path in directory.glob("*/machine.jsonl")]
    schedule = next(machine.events["schedule"] for machine in machines
                    if "schedule" in machine.events)
    times = schedule["times"]
    load_times = [get_percentile([machine.events[event]["time"] for machine in machines
                                  if event in machine.events], 90) for event in ("load", "loaded")]
    windows = {"load": (load_times[0], load_times[1])}
    windows.update(zip(schedule["phases"], zip(times, times[1:])))
    print_completion_times(machines)
    print_usage(machines, windows)
    print_counters(machines, windows)
    print_failures(machines, schedule)
    print_outages(machines, schedule)
    print_lateness(machines, (times[0], times[-1]))
    print_latencies(directory, schedule["phases"])


if __name__ == "__main__":
    main()
