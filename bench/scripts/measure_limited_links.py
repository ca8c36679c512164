#!/usr/bin/env python3
"""Limits the links from one leader to its followers, and prints the effects beside their limits.

The leader reaches its peers through a relay in this process, which needs no privilege.
"""

import argparse
import contextlib
import resource
import socket
import subprocess
import threading
import time
from pathlib import Path

import harness
import measure_all
from harness import LocalCluster, Report


class Bottleneck:
    """Relays connections. While is_limited, what their initiators send shares one rate."""

    def __init__(self, bytes_per_second: float) -> None:
        self.bytes_per_second = bytes_per_second
        self.is_limited = False
        self.idle_time = 0.0
        self.lock = threading.Lock()

    def add_route(self, target_port: int) -> int:
        """Returns the port whose connections are relayed to target_port."""
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, args=(listener, target_port),
                         daemon=True).start()
        return int(listener.getsockname()[1])

    def accept_connections(self, listener: socket.socket, target_port: int) -> None:
        while True:
            initiator, _ = listener.accept()
            try:
                target = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                initiator.close()
                continue
            for arguments in ((initiator, target, True), (target, initiator, False)):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket,
                   is_paced: bool) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1448 if self.is_limited else 1 << 18):
                if is_paced and self.is_limited:
                    with self.lock:
                        self.idle_time = (max(self.idle_time, time.monotonic())
                                          + len(data) / self.bytes_per_second)
                        delay_seconds = self.idle_time - time.monotonic()
                    time.sleep(max(delay_seconds, 0))
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def route_through_bottleneck(cluster: LocalCluster, bottleneck: Bottleneck,
                             stack: contextlib.ExitStack) -> int:
    """Restarts the cluster, and gives the leader of shard 0 relayed addresses of its peers.

    Returns the process id of that leader.
    """
    options = cluster.options
    leader_id = cluster.find_leader(0)
    cluster.run_tandemkv("cluster", "stop", "--data-directory", cluster.directory)
    config = cluster.get_config_path().read_text()
    for node_id in range(1, options.nodes + 1):
        port = options.base_port + node_id - 1
        if node_id != leader_id:
            config = config.replace(f':{port}"', f':{bottleneck.add_route(port)}"')
    config_path = cluster.directory / "relayed.toml"
    config_path.write_text(config)
    process = stack.enter_context(subprocess.Popen(
        [options.bin_directory / "tandemkv", "server", "--config", config_path,
         "--node-id", str(leader_id),
         "--data-directory", cluster.directory / f"node-{leader_id}" / "data"],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    stack.callback(process.kill)
    time.sleep(1)  # The node must hold its directory, or start_nodes would start it again.
    cluster.start_nodes()
    cluster.run_tandemkv("shard", "transfer", 0, leader_id, "--config", cluster.get_config_path())
    time.sleep(7)  # Other leaderships return to their preferred nodes after leader_return_delay.
    return process.pid


def read_resident_bytes(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * resource.getpagesize()


def print_figures(report: Report, election_count: int, growth_bytes: int) -> None:
    start_seconds = measure_all.get_phase_end(report, "before", "readers")
    end_seconds = measure_all.get_phase_end(report, "limited", "readers")
    before, limited = (report["phases"][name] for name in ("before", "limited"))
    before_us, limited_us = (phase["readers"]["causal"]["p99_us"] for phase in (before, limited))
    recovery = measure_all.format_latency_recovery(
        report, end_seconds, measure_all.get_buckets(report, 0, start_seconds))
    print(f"pending entries: {report['peak_max_node_pending_entry_count']} (at least 100000)\n"
          f"elections: {election_count} (limit 0)\n"
          f"failed independent reads: {limited['readers']['causal']['failed_count']} (limit 0)\n"
          f"failed independent writes: {limited['writers']['causal']['failed_count']} (limit 0)\n"
          f"p99 of those reads: {before_us} us before, {limited_us} us meanwhile:"
          f" {limited_us / before_us:.2f}x (limit 1.5x)\n"
          f"growth of the leader's memory: {growth_bytes >> 20} MiB (limit 128 MiB)\n"
          f"latency of all sessions: {recovery} (limit 2 s)")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--megabits-per-second", type=float, default=4)
    options, benchmark_arguments = parser.parse_known_args()
    bottleneck = Bottleneck(options.megabits_per_second * 1e6 / 8)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(harness.start_cluster(options))
        process_id = route_through_bottleneck(cluster, bottleneck, stack)
        resident_bytes: list[int] = []

        def set_limited(is_limited: bool) -> None:
            resident_bytes.append(read_resident_bytes(process_id))
            bottleneck.is_limited = is_limited

        first_term_sum = sum(shard["term"] for shard in cluster.get_shard_statuses())
        report = harness.run_benchmark(
            [*cluster.get_benchmark_command(), "--workload",
             harness.WORKLOAD_DIRECTORY / "limited_links.toml", *benchmark_arguments],
            {"limited": lambda: set_limited(True), "recovery": lambda: set_limited(False)})
        term_sum = sum(shard["term"] for shard in cluster.get_shard_statuses())
    print_figures(report, term_sum - first_term_sum, resident_bytes[1] - resident_bytes[0])
    return 0


if __name__ == "__main__":
    harness.run_main(main)
