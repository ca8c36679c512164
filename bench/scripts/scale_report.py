#!/usr/bin/env python3
"""Prints where the time went in a run of scale_run.py, as Markdown tables."""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path

from machine_sampler import CPU_STATES

SHARE_NAMES = ("own code", "own system calls", "other programs and interrupts", "stolen",
               "idle with disk I/O", "idle")


@dataclass
class MachineLog:
    directory: Path
    events: dict[str, dict]
    samples: list[dict]

    def get_name(self) -> str:
        return self.events["started"]["host"]

    def compute_rates(self, start_time: float, end_time: float) -> dict[str, float] | None:
        """Returns each counter's increase per second, or None without two samples in the range."""
        samples = [sample for sample in self.samples if start_time <= sample["time"] <= end_time]
        if len(samples) < 2:
            return None
        first, last = samples[0], samples[-1]
        return {name: (last[name] - first[name]) / (last["time"] - first["time"])
                for name in first if name != "event"}


def read_machine_log(path: Path) -> MachineLog:
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    return MachineLog(path.parent, {line["event"]: line for line in lines},
                      [line for line in lines if line["event"] == "sample"])


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[max(-(-len(values) * percent // 100) - 1, 0)]


def format_spread(values: list[float], digit_count: int = 0) -> str:
    return "; ".join(f"{get_percentile(values, percent):,.{digit_count}f}"
                     for percent in (50, 90, 100))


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


def print_completion_times(machines: list[MachineLog], end_time: float) -> None:
    print_heading("Step", "Machines", "Seconds until 50%; 90%; all", "Last machines")
    start_time = min(machine.events["started"]["time"] for machine in machines)
    for step in ("started", "joined", "loaded", "audited"):
        times = sorted((machine.events[step]["time"], machine.get_name())
                       for machine in machines if step in machine.events)
        origin = end_time if step == "audited" else start_time
        if times:
            print_row(step, len(times), format_spread([time - origin for time, _ in times], 1),
                      ", ".join(name for _, name in times[-3:]))


def print_usage(machines: list[MachineLog], windows: dict[str, tuple[float, float]]) -> None:
    print_heading("Phase", "Role", *(f"{name}, %" for name in SHARE_NAMES),
                  "Busy %: 50%; 90%; highest", "Runnable threads", "Sent packets/s",
                  "Sent; written MB/s", "Disk busy, %", "Busiest machines (busy; stolen, %)")
    for phase, window in windows.items():
        for role in ("server", "generator"):
            rates = {machine.get_name(): rate for machine in machines
                     if machine.events["started"]["role"] == role
                     and (rate := machine.compute_rates(*window))}
            if not rates:
                continue
            mean = {name: sum(rate[name] for rate in rates.values()) / len(rates)
                    for name in next(iter(rates.values()))}
            shares = {name: compute_shares(rate) for name, rate in rates.items()}
            busy = {name: sum(share[:4]) for name, share in shares.items()}
            print_row(phase, role, *(f"{share:.0f}" for share in compute_shares(mean)),
                      format_spread(list(busy.values())), f"{mean['own_runnable']:.2f}",
                      format_spread([rate["sent_packets"] for rate in rates.values()]),
                      f"{mean['sent_bytes'] / 1e6:.1f}; {mean['disk_bytes'] / 1e6:.1f}",
                      f"{100 * mean['disk_busy_seconds']:.0f}",
                      ", ".join(f"{name} ({busy[name]:.0f}; {shares[name][3]:.0f})"
                                for name in sorted(busy, key=busy.__getitem__)[:-4:-1]))


def print_latencies(directory: Path, phases: list[str]) -> None:
    report = json.loads(next(directory.glob("*/report.out")).read_text())
    print_heading("Phase", "Players' causal p50; p99, ms", "Strong", "Median probe",
                  "Failed, of all operations")
    for phase in phases:
        probes = [json.loads(text) for path in directory.glob(f"*/probe-{phase}.out")
                  if (text := path.read_text())]
        probe = {name: get_percentile([probe[name] for probe in probes], 50)
                 for name in ("p50_us", "p99_us")}
        groups = report["phases"][phase]
        rows = [group[path] for group in groups.values() for path in ("causal", "strong")
                if path in group]
        print_row(phase,
                  *(f"{row['p50_us'] / 1000:.1f}; {row['p99_us'] / 1000:.1f}"
                    for row in (groups["players"]["causal"], groups["players"]["strong"], probe)),
                  f"{sum(row['failed_count'] for row in rows):,} of "
                  f"{sum(row['count'] for row in rows):,}")
    print()
    for name in ("errors", "fast_path_ratio", "generator_delay_p99_us", "fsync_p99_us",
                 "ops_per_server_core_second", "audit_scope", "violation_count"):
        print(f"{name}: {report[name]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds each machine's output directory")
    directory = parser.parse_args().directory
    machines = [read_machine_log(path) for path in directory.glob("*/machine.jsonl")]
    schedule = next(machine.events["schedule"] for machine in machines
                    if "schedule" in machine.events)
    times = schedule["times"]
    step_times = {step: get_percentile([machine.events[step]["time"] for machine in machines
                                        if step in machine.events], 90)
                  for step in ("joined", "loaded")}
    print_completion_times(machines, times[-1])
    print_usage(machines, {"load": (step_times["joined"], step_times["loaded"])}
                | dict(zip(schedule["phases"], zip(times, times[1:]))))
    print_latencies(directory, schedule["phases"])


if __name__ == "__main__":
    main()
