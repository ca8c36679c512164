#!/usr/bin/env python3
"""Times the Redis gateway with redis-benchmark, and prints a Markdown table.

Each cell has the median commands/s of the runs, their range, and the median CPU microseconds per
command of the gateway and of the nodes. The runs alternate between the builds. They are short,
since a disk's latency drifts, and the last column is the median ratio of the last build's rate to
that of the first in the same round.
"""

import argparse
import contextlib
import copy
import csv
import re
import secrets
import statistics
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import harness

# The options of redis-benchmark, which uses 50 connections by default, and the commands per run.
SHAPES = (("-c 1", 500), ("-c 50", 15000), ("-P 16", 48000), ("-c 1 -P 64", 6400),
          ("-k 0", 3000), ("-c 1 -k 0", 500))
COMMANDS = ("set key:__rand_int__ value", "hset player:__rand_int__ position 1",
            "causal hset player:__rand_int__ position 1", "get key:__rand_int__",
            "causal get key:__rand_int__")
WORKLOADS = (
    *((f"{shape} -r 1000000 {command}", count) for shape, count in SHAPES for command in COMMANDS),
    ("-t incr", 15000),
    ("-c 1000 -t incr", 30000),
    ("-P 16 hset player position 1", 160000),
    ("-P 16 causal hset player position 1", 160000),
    *((f"{shape} -r 100000000 apply id {{shop}}:RUN:__rand_int__:__rand_int__ increment shop n 1",
       count) for shape, count in SHAPES[:2]),
)


@dataclass
class Gateway:
    cluster: harness.LocalCluster
    process_id: int
    port: int

    def get_cpu_seconds(self) -> tuple[float, float]:
        """Returns the CPU time of the gateway's event loop, and that of the nodes."""
        schedstat = Path(f"/proc/{self.process_id}/schedstat").read_text()
        return int(schedstat.split()[0]) / 1e9, self.cluster.get_cpu_seconds()

    def measure_workload(self, arguments: str, command_count: int) -> tuple[float, ...]:
        # Two runs of redis-benchmark can draw the same random numbers.
        arguments = arguments.replace("RUN", secrets.token_hex(4))
        start_seconds = self.get_cpu_seconds()
        output = harness.run_command(
            ["redis-benchmark", "-h", "127.0.0.1", "-p", self.port, "--csv", "-n", command_count,
             *arguments.split()])
        return (float(next(csv.DictReader(output.splitlines()))["rps"]),
                *((end - start) * 1e6 / command_count
                  for start, end in zip(start_seconds, self.get_cpu_seconds())))


@contextlib.contextmanager
def start_gateway(options: argparse.Namespace, *flags: str) -> Iterator[Gateway]:
    command = [options.bin_directory / "tandemkv", "gateway", "--port", "0"]
    help_text = harness.run_command([*command, "--help"])
    command += [flag for flag in ("--at-least-once", *flags) if flag in help_text]
    with harness.start_cluster(options) as cluster, subprocess.Popen(
            [*command, "--config", cluster.get_config_path()], stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT, text=True) as process:
        try:
            line = process.stdout.readline() if process.stdout else ""
            match = re.search(r"listens on 127.0.0.1:(\d+)", line)
            if not match:
                raise RuntimeError(f"the gateway did not start: {line}")
            yield Gateway(cluster, process.pid, int(match[1]))
        finally:
            process.kill()


def format_cell(runs: list[tuple[float, ...]]) -> str:
    rates, gateway_us, node_us = zip(*runs)
    return (f"{statistics.median(rates):,.0f} ({min(rates):,.0f} to {max(rates):,.0f}), "
            f"{statistics.median(gateway_us):.1f} + {statistics.median(node_us):.1f} µs")


def make_parser(description: str, run_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    harness.add_cluster_options(parser)
    parser.add_argument("--compare", type=Path, action="append", default=[], metavar="DIRECTORY",
                        help="the bin directory of another build")
    parser.add_argument("--runs", type=int, default=run_count)
    return parser


def start_gateways(stack: contextlib.ExitStack, options: argparse.Namespace,
                   *flags: str) -> list[Gateway]:
    """Starts a cluster and a gateway of each build, with those of flags that it has."""
    gateways = []
    for index, bin_directory in enumerate([*options.compare, options.bin_directory]):
        build_options = copy.copy(options)
        build_options.bin_directory = bin_directory
        build_options.base_port += index * 200
        gateways.append(stack.enter_context(start_gateway(build_options, *flags)))
    return gateways


def main() -> int:
    parser = make_parser(__doc__, run_count=15)
    parser.add_argument("--filter", default="", help="a regular expression for the workloads")
    options = parser.parse_args()
    bin_directories = [*options.compare, options.bin_directory]
    with contextlib.ExitStack() as stack:
        gateways = start_gateways(stack, options)
        print("| Options |", " | ".join(map(str, bin_directories)), "| Ratio |")
        print("|---" * (len(gateways) + 2) + "|")
        for arguments, command_count in WORKLOADS:
            if re.search(options.filter, arguments):
                runs = [[gateway.measure_workload(arguments, command_count) for gateway in gateways]
                        for _ in range(options.runs)]
                cells = [format_cell(list(build_runs)) for build_runs in zip(*runs)]
                ratio = statistics.median(run[-1][0] / run[0][0] for run in runs)
                print(f"| `{arguments}` |", " | ".join(cells), f"| {ratio:.2f} |", flush=True)
    return 0


if __name__ == "__main__":
    harness.run_main(main)
