#!/usr/bin/env python3
"""Measures what snapshots cost the players, while node 1 is drained or restarts on an empty disk.

It takes the options of reference_run.py. A drain, in which all other nodes both send and receive
as in the repair of a zone, needs more than five --nodes.
"""

import argparse
import shutil
import sys
import time

import harness
import monitored_cluster
import reference_run

PHASES = '[{name="before",weight=1},{name="transfer",weight=3}]'
NODE_ID = 1


def count_sent_bytes(cluster: harness.LocalCluster) -> float:
    return sum(metrics["sent_snapshot_bytes_total"]
               for metrics in monitored_cluster.read_metrics(cluster))


def print_window(report: harness.Report, name: str, start_seconds: float,
                 end_seconds: float) -> None:
    rows = [row for row in report["timeline"] if start_seconds <= row["time_seconds"] < end_seconds]
    for path in harness.P99_LIMITS_US:
        p99_us = sorted(row[f"{path}_p99_us"] for row in rows)
        print(f"{name}, {path} p99 per 100 ms: median {p99_us[len(rows) // 2]} us,"
              f" ninth decile {p99_us[len(rows) * 9 // 10]} us")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("procedure", choices=("drain", "rebuild"))
    procedure = parser.parse_args(sys.argv[1:2]).procedure
    del sys.argv[1]
    options, arguments = reference_run.parse_options()
    samples: list[tuple[float, float]] = []
    with reference_run.start_confined_cluster(options, options.server_cores) as (cluster, cores):
        def start_transfers() -> None:
            samples.append((time.monotonic(), 0))
            if procedure == "drain":
                cluster.run_tandemkv("node", "drain", NODE_ID, "--no-wait", "--config",
                                     cluster.get_config_path())
            else:
                with harness.restrict_cores(cores), monitored_cluster.delay_wal_writes(
                        options.wal_delay_us, options.wal_stall_ms):
                    cluster.start_nodes()
            end_time = time.monotonic() + options.duration * 0.6
            while time.monotonic() < end_time:
                samples.append((time.monotonic(), count_sent_bytes(cluster)))
                time.sleep(0.25)

        command = [*cluster.get_benchmark_command(), "--workload", options.workload,
                   "--run-id=main", "--duration", options.duration, "--rate", options.rate,
                   "--threads", options.threads or 4, f"--set=phases={PHASES}", *arguments]
        harness.run_command([*command, "--stages=load"])
        monitored_cluster.complete_checkpoints(cluster)
        if procedure == "rebuild":
            cluster.kill_node(NODE_ID)
            shutil.rmtree(cluster.directory / f"node-{NODE_ID}" / "data")
        time.sleep(options.rest_seconds)
        report = harness.run_benchmark([*command, "--stages=run,audit"],
                                       {"transfer": start_transfers})
    start_seconds = options.duration / 4
    transfer_seconds = min(sample_time for sample_time, byte_count in samples
                           if byte_count == samples[-1][1]) - samples[0][0]
    end_seconds = start_seconds + transfer_seconds
    print(f"{samples[-1][1] / 1e6:.0f} MB in {transfer_seconds:.1f} s")
    print_window(report, "before", 0, start_seconds)
    print_window(report, "transfers", start_seconds, end_seconds)
    print_window(report, "afterwards", end_seconds, options.duration)
    print(f"failed {report['failed_operation_count']};"
          f" generator delay p99 {report['generator_delay_p99_us']} us")
    return int(report["failed_operation_count"] > 0)


if __name__ == "__main__":
    harness.run_main(main)
