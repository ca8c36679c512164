#!/usr/bin/env python3
"""Prints the peak resident memory of nodes and a gateway beside memory_bytes, for loads that hold
much memory in clients, requests and replies. Exits with status 1 if a load exceeds the limit,
causes an election or is not served."""

import argparse
import contextlib
import dataclasses
import os
import re
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any

import harness

MEBIBYTE = 1 << 20
LARGE_VALUE = os.urandom(8 * MEBIBYTE)
TIMEOUT_SECONDS = 100


@dataclasses.dataclass
class Run:
    cluster: harness.LocalCluster
    scale: float
    gateway_peak_mebibytes: int = 0

    def scale_count(self, count: int) -> int:
        return max(round(count * self.scale), 1)


def run_threads(thread_count: int, function: Callable[[int], object]) -> None:
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(function, range(thread_count)))


def execute_in_new_client(run: Run, requests: list[Any]) -> Any:
    """Repeats each request until it succeeds, and returns the last reply."""
    package = run.cluster.import_python_client()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    with package.Client(run.cluster.get_config_path(), default_timeout=TIMEOUT_SECONDS) as client:
        session = client.open_session()
        for request in requests:
            for retry_count in range(sys.maxsize):
                try:
                    reply = session.execute_request(request)
                    break
                except (package.OverloadedError, package.UnavailableError) as error:
                    if time.monotonic() > deadline:
                        raise RuntimeError(str(error)) from error
                    time.sleep(min(0.1 * 2 ** retry_count, 4) * os.urandom(1)[0] / 128)
    return reply


def write_large_values(run: Run) -> None:
    """300 clients write 8 MiB at once."""
    make_request = run.cluster.import_python_client().Request
    run_threads(run.scale_count(300), lambda index: execute_in_new_client(
        run, [make_request().set_field(f"save:{index % 64}", "data", LARGE_VALUE)]))


def read_large_values(run: Run) -> None:
    """300 clients read 8 MiB at once, from more records than the cache of 512 MiB nodes holds."""
    make_request = run.cluster.import_python_client().Request
    record_count = run.scale_count(64)
    execute_in_new_client(run, [make_request().set_field(f"save:{index}", "data", LARGE_VALUE)
                                for index in range(record_count)])

    def read_value(index: int) -> None:
        request = make_request().get_field(f"save:{index % record_count}", "data")
        if execute_in_new_client(run, [request]).results[0].value != LARGE_VALUE:
            raise RuntimeError(f"client {index} read a wrong value")

    run_threads(run.scale_count(300), read_value)


def store_large_results(run: Run) -> None:
    """300 clients each write and read 1 MiB in one request."""
    make_request = run.cluster.import_python_client().Request
    run_threads(run.scale_count(300), lambda index: execute_in_new_client(
        run, [make_request().set_field(f"login:{index}", "data", LARGE_VALUE[:MEBIBYTE])
              .get_field(f"login:{index}", "data")]))


def run_short_clients(run: Run, keys: list[str], client_count: int) -> None:
    package = run.cluster.import_python_client()
    requests = [package.Request("causal").set_field(key, "x", 1) for key in keys]
    for _ in range(client_count):
        with package.Client(run.cluster.get_config_path(),
                            default_timeout=TIMEOUT_SECONDS) as client:
            for request in requests:
                client.open_session().execute_request(request)


def close_many_clients(run: Run) -> None:
    """20,000 clients each write once to 64 keys, and close."""
    process_count = 8
    keys = [f"player:{index}" for index in range(64)]
    with ProcessPoolExecutor(process_count) as executor:
        for future in [
                executor.submit(run_short_clients, run, keys,
                                run.scale_count(20000 // process_count))
                for _ in range(process_count)]:
            future.result()


@contextlib.contextmanager
def start_gateway(run: Run) -> Iterator[Callable[[], socket.socket]]:
    """Yields a function that opens a connection."""
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(
            [run.cluster.options.bin_directory / "tandemkv", "gateway", "--port=0", "--config",
             run.cluster.get_config_path(), f"--timeout-ms={TIMEOUT_SECONDS * 1000}",
             "--at-least-once"],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        stack.callback(process.kill)
        line = process.stdout.readline() if process.stdout else ""
        if not (match := re.search(r"listens on 127.0.0.1:(\d+)", line)):
            raise RuntimeError(f"the gateway did not start: {line}")
        address = ("127.0.0.1", int(match[1]))
        yield lambda: stack.enter_context(socket.create_connection(address, TIMEOUT_SECONDS))
        run.gateway_peak_mebibytes = harness.get_peak_mebibytes(process.pid)


def set_large_value(connection: socket.socket, key: bytes) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        connection.sendall(b"*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n"
                           % (len(key), key, len(LARGE_VALUE)))
        connection.sendall(LARGE_VALUE)
        connection.sendall(b"\r\n")
        if (reply := connection.makefile("rb").readline()) == b"+OK\r\n":
            return
    raise RuntimeError(f"SET failed: {reply!r}")


def stall_gateway_readers(run: Run) -> None:
    """100 gateway connections request 8 MiB ten times, and read only after another has."""
    expected_reply = b"$%d\r\n%s\r\n" % (len(LARGE_VALUE), LARGE_VALUE)
    with start_gateway(run) as open_connection:
        set_large_value(open_connection(), b"save")
        connections = [open_connection() for _ in range(run.scale_count(100) + 1)]
        for connection in connections:
            connection.sendall(b"GET save\r\n" * 10)
            connection.recv(1, socket.MSG_PEEK)
        time.sleep(2)
        for connection in reversed(connections):
            reader = connection.makefile("rb")
            for _ in range(10):
                reply = reader.readline()
                reply += reader.read(len(LARGE_VALUE) + 2) if reply.startswith(b"$") else b""
                if reply != expected_reply and not reply.startswith(b"-TRYAGAIN"):
                    raise RuntimeError(f"GET returned {reply[:200]!r}")


def write_through_gateway(run: Run) -> None:
    """100 gateway connections write 8 MiB at once."""
    with start_gateway(run) as open_connection:
        connections = [open_connection() for _ in range(run.scale_count(100))]
        run_threads(len(connections),
                    lambda index: set_large_value(connections[index], b"save:%d" % (index % 32)))


def use_long_lists(run: Run) -> None:
    """One record of 400 MB is written, read and deleted."""
    harness.run_command([run.cluster.options.bin_directory / "tandemkv-extreme", "--config",
                         run.cluster.get_config_path(), "--case=long_list_names"])


LOADS = {load.__name__: load for load in (
    write_large_values, read_large_values, store_large_results, close_many_clients,
    stall_gateway_readers, write_through_gateway, use_long_lists)}


def measure_load(options: argparse.Namespace, name: str) -> bool:
    """Returns whether the load stayed within the limit and caused no election."""
    with harness.start_cluster(options) as cluster:
        def sum_terms() -> int:
            return sum(shard["term"] for shard in cluster.get_shard_statuses())

        run = Run(cluster, options.scale)
        start_time, start_terms = time.monotonic(), sum_terms()
        LOADS[name](run)
        election_count = sum_terms() - start_terms
        peak_mebibytes = cluster.get_peak_mebibytes()
        print(f"{name:22} node {peak_mebibytes:4} MiB  gateway {run.gateway_peak_mebibytes:4} MiB"
              f"  (limit {options.memory_mebibytes} MiB)  elections {election_count} (limit 0)"
              f"  {time.monotonic() - start_time:.0f} s", flush=True)
    return (max(peak_mebibytes, run.gateway_peak_mebibytes) <= options.memory_mebibytes
            and election_count == 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.set_defaults(shards=64)
    parser.add_argument("--memory-mebibytes", type=int, default=512)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the client counts")
    parser.add_argument("--loads", nargs="+", choices=list(LOADS), default=list(LOADS))
    options = parser.parse_args()
    options.cluster_set.append(f"settings.memory_bytes={options.memory_mebibytes}MiB")
    results = [measure_load(options, name) for name in options.loads]
    return 0 if all(results) else 1


if __name__ == "__main__":
    harness.run_main(main)
