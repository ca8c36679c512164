#!/usr/bin/python3
"""Plots latency against offered load from sweep_rates.py, or the timeline of one JSON report."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

import harness

PATH_COLORS = {"causal": "tab:blue", "strong": "tab:orange"}
PERCENTILE_STYLES = {"p50": "--", "p99": "-"}


def plot_latencies(axes: Any, positions: list[float], rows: list[harness.Report],
                   marker: str = "") -> None:
    for path, color in PATH_COLORS.items():
        for percentile, style in PERCENTILE_STYLES.items():
            latencies_ms = [row[f"{path}_{percentile}_us"] / 1000 or None for row in rows]
            axes.plot(positions, latencies_ms, color=color, linestyle=style, marker=marker,
                      label=f"{path} {percentile}")
    axes.set(yscale="log", ylabel="Latency (ms)")
    axes.legend(ncols=4, fontsize="small")


def plot_sweep(figure: Figure, reports: list[harness.Report]) -> None:
    latency_axes, cost_axes = figure.subplots(2, sharex=True, height_ratios=[2, 1])
    rates = [report["offered_ops_per_second"] / 1000 for report in reports]
    plot_latencies(latency_axes, rates, reports, marker="o")
    latency_axes.set_title(reports[0]["workload"])
    cost_axes.plot(rates, [report["ops_per_server_core_second"] / 1000 for report in reports], "o-")
    cost_axes.set(xlabel="Offered load (1,000 operations/s)",
                  ylabel="1,000 operations per\nserver core-second", ylim=(0, None))


def plot_timeline(figure: Figure, report: harness.Report) -> None:
    rate_axes, latency_axes, fast_path_axes, backlog_axes = figure.subplots(
        4, sharex=True, height_ratios=[2, 3, 1, 1])
    timeline = report["timeline"]
    times = [bucket["time_seconds"] for bucket in timeline]
    bucket_seconds = report["duration_seconds"] / len(timeline)
    for outcome, color in (("completed", "tab:green"), ("failed", "tab:red")):
        rates = [bucket[f"{outcome}_count"] / bucket_seconds / 1000 for bucket in timeline]
        rate_axes.plot(times, rates, color=color, label=outcome)
    rate_axes.set(title=report["workload"], ylabel="1,000 operations/s")
    rate_axes.legend(ncols=2, fontsize="small")
    plot_latencies(latency_axes, times, timeline)
    fast_path_axes.plot(times, [100 * bucket["fast_path_ratio"] for bucket in timeline])
    fast_path_axes.set(ylabel="Fast path\n(%)", ylim=(-5, 105))
    backlog_axes.plot([sample["time_seconds"] for sample in report["resources"]],
                      [sample["max_node_pending_entry_count"] for sample in report["resources"]])
    backlog_axes.set(xlabel="Time (s)", ylabel="Pending\nentries")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path, help="such as plot.svg or plot.png")
    options = parser.parse_args()
    document = json.loads(options.input_path.read_text())
    figure = Figure(figsize=(9, 6.5), layout="constrained")
    if isinstance(document, list):
        plot_sweep(figure, document)
    else:
        plot_timeline(figure, document)
    for axes in figure.axes:
        axes.grid(alpha=0.3)
    figure.savefig(options.output_path)
    return 0


if __name__ == "__main__":
    harness.run_main(main)
