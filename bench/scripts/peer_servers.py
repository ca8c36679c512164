"""Starts Valkey or etcd on loopback, with five replicas of each shard.

Each start function returns the arguments with which tandemkv-peer-bench drives those servers.
"""

import contextlib
import http.client
import json
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import harness

REPLICA_COUNT = 5
START_TIMEOUT_SECONDS = 60


@dataclass
class ServerGroup:
    """Processes that are killed when stack closes."""

    stack: contextlib.ExitStack
    directory: Path
    program_directory: Path | None
    base_port: int
    processes: list[subprocess.Popen[bytes]] = field(default_factory=list)

    def find_program(self, name: str) -> str:
        path = shutil.which(name, path=self.program_directory)
        if path is None:
            raise RuntimeError(f"{name} is not in {self.program_directory or 'PATH'};"
                               " docs/benchmark.md shows how to install it")
        return os.path.abspath(path)

    def start_server(self, name: str, arguments: Sequence[object], **environment: str) -> None:
        directory = self.directory / str(len(self.processes))
        directory.mkdir(parents=True)
        with (directory / "log").open("w") as log:
            process = self.stack.enter_context(subprocess.Popen(
                [self.find_program(name), *map(str, arguments)], cwd=directory, stdout=log,
                stderr=log, env=os.environ | environment))
        self.stack.callback(process.kill)
        self.processes.append(process)

    def wait_for_ports(self, find_serving_ports: Callable[[], Sequence[int]]) -> list[object]:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            time.sleep(0.5)
            for index, process in enumerate(self.processes):
                if process.poll() is not None:
                    log = (self.directory / str(index) / "log").read_text()
                    raise RuntimeError(f"a peer exited with status {process.returncode}:\n{log}")
            with contextlib.suppress(OSError):
                if ports := find_serving_ports():
                    return [*(f"--address=127.0.0.1:{port}" for port in ports),
                            *(f"--server-pid={process.pid}" for process in self.processes)]
        raise RuntimeError(f"{self.directory.name} did not serve within {START_TIMEOUT_SECONDS} s")


def favor_primary(process_id: int, shard: int, is_primary: bool) -> None:
    """Pins a primary to a core, as a TandemKV node pins its loop, and lets it preempt replicas."""
    cores = sorted(os.sched_getaffinity(0))
    if is_primary:
        os.sched_setaffinity(process_id, [cores[shard % len(cores)]])
    else:
        os.sched_setscheduler(process_id, os.SCHED_IDLE, os.sched_param(0))


def start_valkey(group: ServerGroup, is_durable: bool, shard_count: int) -> list[object]:
    # No snapshot or log rewrite runs, and no I/O thread polls, so requests get all the CPU time.
    settings = [
        "--bind", "127.0.0.1", "--save", "", "--appendonly", "yes" if is_durable else "no",
        "--appendfsync", "always", "--auto-aof-rewrite-percentage", 0, "--io-threads", 1,
        "--latency-tracking", "no", "--repl-diskless-sync-delay", 0, "--tcp-backlog", 4096,
        "--client-output-buffer-limit", "replica 0 0 0"]
    primary_ports = range(
        group.base_port, group.base_port + shard_count * REPLICA_COUNT, REPLICA_COUNT)
    for port in primary_ports:
        for index in range(REPLICA_COUNT):
            primary = ["--replicaof", "127.0.0.1", port] if index > 0 else []
            group.start_server("valkey-server", ["--port", port + index, *settings, *primary])
            if not is_durable:  # A durable write waits for replicas.
                favor_primary(group.processes[-1].pid, primary_ports.index(port), index == 0)

    def has_all_replicas(port: int) -> bool:
        information = harness.run_command(
            [group.find_program("valkey-cli"), "-p", port, "INFO", "replication"],
            accepted_statuses=(0, 1))
        return information.count("state=online") == REPLICA_COUNT - 1

    def find_primaries() -> Sequence[int]:
        return primary_ports if all(map(has_all_replicas, primary_ports)) else []

    return ["--system", "valkey", "--durable-replicas", REPLICA_COUNT // 2 if is_durable else 0,
            *group.wait_for_ports(find_primaries)]


def measure_valkey_lag(base_port: int, shard_count: int) -> float:
    """Returns the seconds until all replicas have a write that each primary receives now."""
    start_time = time.monotonic()
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(
                ("127.0.0.1", base_port + shard * REPLICA_COUNT), START_TIMEOUT_SECONDS))
            for shard in range(shard_count)]
        for connection in connections:
            connection.sendall(f"SET lag-probe 1\r\nWAIT {REPLICA_COUNT - 1} 0\r\n".encode())
        for connection in connections:
            with connection.makefile() as replies:
                lines = [replies.readline().strip() for _ in range(2)]
            if lines != ["+OK", f":{REPLICA_COUNT - 1}"]:
                raise RuntimeError(f"Valkey answered SET and WAIT with {lines}")
    return time.monotonic() - start_time


def start_etcd(group: ServerGroup) -> list[object]:
    client_ports = range(group.base_port, group.base_port + REPLICA_COUNT)
    peer_urls = {port: f"http://127.0.0.1:{port + REPLICA_COUNT}" for port in client_ports}
    for port, peer_url in peer_urls.items():
        client_url = f"http://127.0.0.1:{port}"
        group.start_server(
            "etcd",
            ["--name", port, "--listen-client-urls", client_url,
             "--advertise-client-urls", client_url,
             "--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url,
             "--initial-cluster", ",".join(f"{name}={url}" for name, url in peer_urls.items()),
             "--quota-backend-bytes", 8 << 30, "--snapshot-count", 1_000_000,
             "--logger", "zap", "--log-level", "error"],
            # Fewer threads and collections cost less CPU time per operation.
            GOGC="400", GOMAXPROCS="2")

    def find_leader() -> Sequence[int]:
        for port in client_ports:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, 2)) as connection:
                connection.request("POST", "/v3/maintenance/status", "{}")
                status = json.load(connection.getresponse())
            if "leader" in status and status["leader"] == status["header"]["member_id"]:
                return [port]
        return []

    return ["--system", "etcd", *group.wait_for_ports(find_leader)]
