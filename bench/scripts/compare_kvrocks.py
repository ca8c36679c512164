#!/usr/bin/env python3
"""Times cold logins and saves on one TandemKV node and on Apache Kvrocks.

Kvrocks reads through the page cache, so a comparison with it needs --cgroup.
Unknown options are passed to the benchmark.
"""

import argparse
import contextlib
import functools
import os
import socket
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import harness
import peer_servers

PHASE_NAMES = ("logins", "saves", "both")
# Writes are durable, as in TandemKV. The buffers and the cache fit in 512 MiB. Values are random.
KVROCKS_SETTINGS = {
    "bind": "127.0.0.1", "workers": 8, "rocksdb.write_options.sync": "yes",
    "rocksdb.block_cache_size": 128, "rocksdb.write_buffer_size": 64,
    "rocksdb.max_write_buffer_number": 3, "rocksdb.compression": "no",
    "rocksdb.enable_blob_files": "yes"}

# The process id, the data directory and the benchmark's command.
Server = tuple[int, Path, list[object]]


def start_tandemkv(stack: contextlib.ExitStack, options: argparse.Namespace) -> Server:
    cluster = stack.enter_context(harness.start_cluster(options))
    return cluster.get_process_id(1), cluster.directory, cluster.get_benchmark_command()


def start_kvrocks(stack: contextlib.ExitStack, options: argparse.Namespace) -> Server:
    directory = Path(stack.enter_context(
        tempfile.TemporaryDirectory(prefix="kvrocks-", dir=options.temporary_directory)))
    settings = KVROCKS_SETTINGS | {"port": options.base_port, "dir": directory / "data"} | dict(
        assignment.split("=", 1) for assignment in options.kvrocks_set)
    config_path = directory / "kvrocks.conf"
    config_path.write_text("".join(f"{key} {value}\n" for key, value in settings.items()))
    group = peer_servers.ServerGroup(stack, directory, options.peer_directory, options.base_port)
    group.start_server("kvrocks", ["-c", config_path])

    def find_ports() -> Sequence[int]:
        socket.create_connection(("127.0.0.1", options.base_port)).close()
        return [options.base_port]

    return group.processes[0].pid, directory, [
        options.bin_directory / "tandemkv-peer-bench", "--system=valkey",
        *group.wait_for_ports(find_ports)]


def read_counters(process_id: int) -> list[float]:
    """Returns the time, and the CPU seconds, read bytes and written bytes of the process."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    lines = Path(f"/proc/{process_id}/io").read_text().splitlines()
    counters = dict(line.split(": ") for line in lines)
    return [time.monotonic(), (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
            int(counters["read_bytes"]), int(counters["write_bytes"])]


def measure_server(server: Server, benchmark_arguments: Sequence[str]) -> None:
    process_id, directory, command = server
    samples: dict[str, list[float]] = {}

    def take_sample(name: str) -> None:
        samples[name] = read_counters(process_id)

    boundaries = (*PHASE_NAMES, "end")
    # Every login is checked. There is no audit, since Kvrocks ends during its pipelined reads.
    report = harness.run_benchmark(
        [*command, "--workload", harness.WORKLOAD_DIRECTORY / "logins_and_saves.toml",
         "--threads=4", "--stages=load,run,report", *benchmark_arguments],
        {name: functools.partial(take_sample, name) for name in boundaries})
    for name, next_name in zip(PHASE_NAMES, boundaries[1:]):
        seconds, cpu_seconds, read_bytes, written_bytes = (
            end - start for start, end in zip(samples[name], samples[next_name]))
        groups = {group: paths["strong"] for group, paths in report["phases"][name].items()}
        count = max(sum(group["count"] - group["failed_count"] for group in groups.values()), 1)
        print(f"  {name}: {count / seconds:.0f}/s, {count / cpu_seconds:.0f} per core-second, "
              f"{read_bytes / count / 1e3:.0f} KB read and {written_bytes / count / 1e3:.0f} KB "
              "written each" + "".join(
                  f"; {label} p50 {group['p50_us']} us, p99 {group['p99_us']} us, "
                  f"{group['failed_count']} failed" for label, group in groups.items()))
    disk_kibibytes = int(harness.run_command(["du", "-sk", directory], (0, 1)).split()[0])
    print(f"  {harness.get_peak_mebibytes(process_id)} MiB resident at most, "
          f"{disk_kibibytes * 1024 / 1e9:.1f} GB of files at the end", flush=True)


def main() -> int:
    start_functions = {"tandemkv": start_tandemkv, "kvrocks": start_kvrocks}
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.set_defaults(nodes=1, shards=1, cluster_set=["settings.memory_bytes=512MiB"])
    parser.add_argument("--cgroup", type=Path,
                        help="directory of an empty cgroup with a memory limit, for the servers")
    parser.add_argument("--peer-directory", type=Path, help="of kvrocks; default: PATH")
    parser.add_argument("--kvrocks-set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--server-cores", type=int, default=2)
    parser.add_argument("--systems", nargs="+", choices=start_functions,
                        default=list(start_functions) * 3, help="one run each, in this order")
    options, benchmark_arguments = parser.parse_known_args()
    cores = sorted(os.sched_getaffinity(0))
    if not 0 < options.server_cores < len(cores):
        parser.error(f"--server-cores must be from 1 to {len(cores) - 1}")
    if "kvrocks" in options.systems and not options.cgroup:
        parser.error("the system kvrocks needs --cgroup")
    if options.cgroup and not (options.cgroup / "cgroup.procs").exists():
        parser.error(f"--cgroup {options.cgroup} has no file cgroup.procs")
    for name in options.systems:
        print(name, flush=True)
        with contextlib.ExitStack() as stack:
            with harness.restrict_cores(cores[:options.server_cores]):
                server = start_functions[name](stack, options)
            if options.cgroup:
                (options.cgroup / "cgroup.procs").write_text(str(server[0]))
            with harness.restrict_cores(cores[options.server_cores:]):
                measure_server(server, benchmark_arguments)
    return 0


if __name__ == "__main__":
    harness.run_main(main)
