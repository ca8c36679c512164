#!/usr/bin/env python3
"""Measures the CPU time per message of plain echo servers with many connections.

It is the floor for a node that gets each request in a packet of its own.
"""

import argparse
import contextlib
import json
import math
import os
import random
import resource
import subprocess
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import harness
from machine_counters import read_machine_counters, read_thread_counters, subtract_counters

WARMUP_SECONDS = 3
MAX_PROBE_RATE = 35_000


@dataclass
class EchoResult:
    message_count: int
    worst_p50_us: int  # Of any probe.
    worst_p99_us: int


@dataclass
class EchoLoad:
    servers: list[subprocess.Popen[bytes]]
    probes: list[subprocess.Popen[bytes]]

    def wait_for_result(self) -> EchoResult:
        outputs = [probe.communicate()[0] for probe in self.probes]
        if any(probe.returncode != 0 for probe in self.probes):
            raise RuntimeError("tandemkv-echo probe failed")
        reports = list(map(json.loads, outputs))
        return EchoResult(sum(report["count"] for report in reports),
                          max(report["p50_us"] for report in reports),
                          max(report["p99_us"] for report in reports))


def count_probes(rate: int) -> int:
    return math.ceil(rate / MAX_PROBE_RATE)


@contextlib.contextmanager
def start_echo_load(bin_directory: Path, ports: Sequence[int], cores: Sequence[int], rate: int,
                    client_count: int, seconds: int) -> Iterator[EchoLoad]:
    """Starts a server per port and the probes. Each takes one core, from the end of cores."""
    probe_count = count_probes(rate)
    if len(cores) < len(ports) + probe_count:
        raise RuntimeError(f"{len(ports)} echo servers with {rate} messages/s need"
                           f" {len(ports) + probe_count} cores, but {len(cores)} are free")
    free_cores = list(cores)
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    addresses = [f"127.0.0.1:{port}" for port in ports]
    with contextlib.ExitStack() as stack:
        def start_process(*arguments: object) -> subprocess.Popen[bytes]:
            with harness.restrict_cores([free_cores.pop()]):
                process = stack.enter_context(subprocess.Popen(
                    [bin_directory / "tandemkv-echo", *map(str, arguments)],
                    stdout=subprocess.PIPE))
            stack.callback(process.kill)
            return process

        servers = [start_process("serve", address) for address in addresses]
        time.sleep(1)
        targets = addresses * math.ceil(client_count / probe_count)
        random.shuffle(targets)
        yield EchoLoad(servers, [
            start_process("probe", *targets, "--rate", rate / probe_count, "--duration", seconds)
            for _ in range(probe_count)])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--clients", type=int, default=2000, help="connections per server")
    parser.add_argument("--rate", type=int, required=True, help="messages per second in total")
    parser.add_argument("--duration", type=int, default=5, help="seconds")
    options = parser.parse_args()
    with start_echo_load(
            options.bin_directory, range(options.base_port, options.base_port + options.nodes),
            sorted(os.sched_getaffinity(0)), options.rate, options.clients,
            2 * (WARMUP_SECONDS + options.duration)) as load:
        samples = []
        for seconds in (WARMUP_SECONDS, options.duration):
            time.sleep(seconds)
            samples.append(read_thread_counters(server.pid for server in load.servers))
            samples[-1] |= read_machine_counters(Path.cwd())
        if any(process.poll() is not None for process in load.servers + load.probes):
            raise RuntimeError("tandemkv-echo exited before the end of the measurement")
    usage = subtract_counters(samples[1], samples[0])
    message_count = options.rate * options.duration
    print(f"{options.rate} messages/s: {1e6 * usage['cpu/loop'] / message_count:.1f} us of server"
          f" CPU and {usage['packets'] / message_count:.2f} packets each")
    return 0


if __name__ == "__main__":
    harness.run_main(main)
