#!/usr/bin/env python3
"""Measures the CPU time per message of plain echo servers with many connections.

It is the floor for a node that gets each request in a packet of its own.
"""

import argparse
import contextlib
import os
import random
import resource
import subprocess
import time
from pathlib import Path

import harness
from machine_counters import read_machine_counters, read_thread_counters, subtract_counters

WARMUP_SECONDS = 3
MAX_PROBE_RATE = 35_000


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--clients", type=int, default=2000, help="connections per server")
    parser.add_argument("--rate", type=int, required=True, help="messages per second in total")
    parser.add_argument("--duration", type=int, default=5, help="seconds")
    options = parser.parse_args()
    probe_count = options.rate // MAX_PROBE_RATE + 1
    free_cores = sorted(os.sched_getaffinity(0))
    if len(free_cores) < options.nodes + probe_count:
        parser.error(f"--nodes={options.nodes} and --rate={options.rate} need"
                     f" {options.nodes + probe_count} cores")
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    addresses = [f"127.0.0.1:{options.base_port + index}" for index in range(options.nodes)]
    with contextlib.ExitStack() as stack:
        def start_process(*arguments: object) -> subprocess.Popen[bytes]:
            with harness.restrict_cores([free_cores.pop()]):
                process = stack.enter_context(subprocess.Popen(
                    [options.bin_directory / "tandemkv-echo", *map(str, arguments)]))
            stack.callback(process.kill)
            return process

        servers = [start_process("serve", address) for address in addresses]
        time.sleep(1)
        targets = addresses * (options.clients // probe_count)
        random.shuffle(targets)
        probes = [start_process("probe", *targets, "--rate", options.rate / probe_count,
                                "--duration", 2 * (WARMUP_SECONDS + options.duration))
                  for _ in range(probe_count)]
        samples = []
        for seconds in (WARMUP_SECONDS, options.duration):
            time.sleep(seconds)
            samples.append(read_thread_counters(server.pid for server in servers))
            samples[-1] |= read_machine_counters(Path.cwd())
        if any(process.poll() is not None for process in servers + probes):
            raise RuntimeError("tandemkv-echo exited before the end of the measurement")
    usage = subtract_counters(samples[1], samples[0])
    message_count = options.rate * options.duration
    print(f"{options.rate} messages/s: {1e6 * usage['cpu/loop'] / message_count:.1f} us of server"
          f" CPU and {usage['packets'] / message_count:.2f} packets each")
    return 0


if __name__ == "__main__":
    harness.run_main(main)
