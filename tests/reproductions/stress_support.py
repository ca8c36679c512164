"""Shared harness of the stress checks: a local cluster, a gateway connection and a latency probe.

Environment: PROJECT_DIRECTORY is a built checkout (default: the working directory), and
BASE_PORT is the first of 60 loopback ports (default 10000).
Exit status of a check: 0 fixed, 1 fault reproduced, 2 the setup failed.
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

PROJECT_DIRECTORY = Path(os.environ.get("PROJECT_DIRECTORY", ".")).resolve()
BUILD_DIRECTORY = PROJECT_DIRECTORY / os.environ.get("BUILD_DIRECTORY", "build")
BINARY = str(BUILD_DIRECTORY / "bin/tandemkv")
BASE_PORT = int(os.environ.get("BASE_PORT", "10000"))
MEBIBYTE = 1 << 20


def exit_on_setup_error(*exception_info):
    traceback.print_exception(*exception_info)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_on_setup_error
sys.dont_write_bytecode = True
os.environ["TANDEMKV_LIBRARY"] = str(BUILD_DIRECTORY / "lib/libtandemkv.so")
sys.path.insert(0, str(PROJECT_DIRECTORY / "clients/python"))
from tandemkv import AsyncClient, Client, OverloadedError, Request, TandemKVError  # noqa: E402,F401


def report_result(is_fixed, description):
    print(("PASS: " if is_fixed else "FAIL: ") + description)
    sys.exit(0 if is_fixed else 1)


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
    """Return whether predicate() became true within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval_seconds)
    return True


def execute_with_backoff(session, request):
    """Execute request, and repeat it for up to 30 s while it is refused as overloaded."""
    for _ in range(300):
        try:
            return session.execute_request(request)
        except OverloadedError:
            time.sleep(0.1)
    raise RuntimeError("the request was refused as overloaded for 30 s")


def get_memory_mebibytes(process_id, field_name="VmHWM"):
    """Return field_name of /proc/PID/status. VmHWM is the peak resident set size."""
    match = re.search(field_name + r":\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())
    return int(match[1]) // 1024 if match else 0


def get_directory_mebibytes(directory):
    output = subprocess.run(["du", "-sm", str(directory)], capture_output=True, text=True).stdout
    return int(output.split()[0])


class Cluster:
    """Nodes on loopback, each a child process, with data in a temporary directory."""

    def __init__(self, node_count=3, shard_count=16, settings=None, base_port=BASE_PORT):
        self.node_ids = range(1, node_count + 1)
        self.base_port, self.shard_count = base_port, shard_count
        self.directory = Path(tempfile.mkdtemp(prefix="tandemkv-stress-"))
        self.runtime_directory = tempfile.mkdtemp(
            prefix="tandemkv-stress-", dir="/dev/shm"
        )  # Must be on tmpfs.
        self.config = str(self.directory / "cluster.toml")
        self.node_processes, self.child_processes = {}, []
        lines = [
            'name = "stress"',
            f"shard_count = {shard_count}",
            f"replica_count = {min(node_count, 5)}",
            "[settings]",
        ]
        lines += [f"{key} = {json.dumps(value)}" for key, value in (settings or {}).items()]
        Path(self.config).write_text("\n".join(lines) + "\n")
        for node_id in self.node_ids:
            self.configure_node(node_id)

    def configure_node(self, node_id):
        """Append node_id to the configuration file. It is a founder if it is in node_ids."""
        with open(self.config, "a") as config_file:
            print(
                "[[nodes]]",
                f"id = {node_id}",
                f"founder = {json.dumps(node_id in self.node_ids)}",
                f'address = "127.0.0.1:{self.base_port + node_id}"',
                f'metrics_address = "127.0.0.1:{self.base_port + 20 + node_id}"',
                sep="\n",
                file=config_file,
            )

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            for node_id in self.node_ids:
                self.start_node(node_id)
            self.run_command("cluster", "create")  # 701bbb9 lacks the command, and needs none.
            if not self.wait_until_healthy(40):
                raise RuntimeError(
                    "the cluster is not healthy 40 s after its start: " + self.read_log(1)[-500:]
                )
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.child_processes:
            process.kill()
        for process in self.child_processes:
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)
        shutil.rmtree(self.runtime_directory, ignore_errors=True)

    def spawn_process(self, *arguments, **options):
        self.child_processes.append(
            subprocess.Popen([str(argument) for argument in arguments], **options)
        )
        return self.child_processes[-1]

    def get_data_directory(self, node_id):
        return self.directory / f"data-{node_id}"

    def start_node(self, node_id, **options):
        with open(self.directory / f"log-{node_id}", "ab") as log_file:
            self.node_processes[node_id] = self.spawn_process(
                BINARY,
                "server",
                "--config",
                self.config,
                "--node-id",
                node_id,
                "--data-directory",
                self.get_data_directory(node_id),
                "--runtime-directory",
                self.runtime_directory,
                stdout=log_file,
                stderr=log_file,
                **options,
            )

    def stop_node(self, node_id, signal_number=signal.SIGTERM):
        self.node_processes[node_id].send_signal(signal_number)
        self.node_processes[node_id].wait()

    def read_log(self, node_id):
        return (self.directory / f"log-{node_id}").read_text(errors="replace")

    def run_command(self, *arguments, timeout_seconds=60):
        return subprocess.run(
            [BINARY, *map(str, arguments)],
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout_seconds,
            env={**os.environ, "TANDEMKV_CONFIG": self.config},
        )

    def wait_until_healthy(self, timeout_seconds):
        return wait_until(
            lambda: self.run_command("status", "--check").returncode == 0, timeout_seconds, 0.2
        )

    def get_shard_values(self, member_name):
        """Return member_name of each shard in `status --json`."""
        return [
            shard[member_name]
            for shard in json.loads(self.run_command("status", "--json").stdout)["shards"]
        ]

    def get_shard_leaders(self):
        return self.get_shard_values("leader")

    def find_shard(self, session, key):
        """Return the shard of key in an idle cluster: the one whose commit index 20 writes raise
        most."""
        previous_indexes = self.get_shard_values("commit_index")
        for _ in range(20):
            session.execute_request(Request(timeout=20).increment_field(key, "shard_probe", 1))
        increases = [
            index - previous_index
            for index, previous_index in zip(
                self.get_shard_values("commit_index"), previous_indexes
            )
        ]
        return increases.index(max(increases))

    def get_term_sum(self):
        """Return the sum of all shards' terms, which rises with every election."""
        return sum(self.get_shard_values("term"))

    def get_metrics(self, node_id):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = (
            opener.open(f"http://127.0.0.1:{self.base_port + 20 + node_id}/metrics", timeout=5)
            .read()
            .decode()
        )
        return {
            line.rsplit(" ", 1)[0].removeprefix("tandemkv_"): float(line.rsplit(" ", 1)[1])
            for line in text.splitlines()
            if not line.startswith("#")
        }

    def get_node_memory(self, field_name="VmHWM"):
        """Return field_name in MiB for each node, or None for a node that has exited."""
        return [
            get_memory_mebibytes(process.pid, field_name) if process.poll() is None else None
            for process in self.node_processes.values()
        ]

    def start_gateway(self, *arguments, **options):
        self.gateway_port = self.base_port + 40
        with open(self.directory / "log-gateway", "ab") as log_file:
            process = self.spawn_process(
                BINARY,
                "gateway",
                "--config",
                self.config,
                "--port",
                self.gateway_port,
                *arguments,
                stdout=log_file,
                stderr=log_file,
                **options,
            )

        def is_listening():
            with socket.socket() as connection:
                return connection.connect_ex(("127.0.0.1", self.gateway_port)) == 0

        if not wait_until(is_listening, 10):
            raise RuntimeError(
                f"the gateway does not listen on port {self.gateway_port} after 10 s"
            )
        return process


def encode_command(*arguments):
    values = [value if isinstance(value, bytes) else str(value).encode() for value in arguments]
    return b"*%d\r\n" % len(values) + b"".join(
        b"$%d\r\n%s\r\n" % (len(value), value) for value in values
    )


class GatewayConnection:
    """A RESP2 connection. An error reply is returned as a str, and other text as bytes."""

    def __init__(self, port, timeout_seconds=30):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout_seconds)
        self.reader = self.socket.makefile("rb")

    def read_reply(self):
        line = self.reader.readline()
        if not line:
            raise ConnectionError("the gateway closed the connection")
        kind, text = line[:1], line[1:-2]
        if kind == b"$":
            return None if int(text) < 0 else self.reader.read(int(text) + 2)[:-2]
        if kind == b"*":
            return [self.read_reply() for _ in range(int(text))]
        return (
            int(text) if kind == b":" else text.decode(errors="replace") if kind == b"-" else text
        )

    def run_command(self, *arguments):
        self.socket.sendall(encode_command(*arguments))
        return self.read_reply()

    def close(self):
        self.reader.close()
        self.socket.close()


def load_hash(cluster, key, field_count):
    """Give the record key field_count small fields through a gateway. field_count is a multiple of
    1000."""
    gateway = cluster.start_gateway("--timeout-ms", 20000)
    connection = GatewayConnection(cluster.gateway_port)
    for first_index in range(0, field_count, 1000):
        pairs = b"".join(
            b"$15\r\nplayer:%08d\r\n$4\r\n1234\r\n" % index
            for index in range(first_index, first_index + 1000)
        )
        connection.socket.sendall(
            b"*2002\r\n$5\r\nHMSET\r\n$%d\r\n%s\r\n" % (len(key), key.encode()) + pairs
        )
        if (reply := connection.read_reply()) != b"OK":
            raise RuntimeError(f"HMSET at first_index={first_index} replied {reply!r}")
    connection.close()
    gateway.terminate()
    gateway.wait()


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def open_native_connection(cluster, node_id):
    """Return a socket whose Hello (wire version 3) the node has accepted, or None if the node is at
    its limit."""
    hello = (
        b"\x01\x03\x06stress"
        + encode_varint(cluster.shard_count)
        + encode_varint(node_id)
        + bytes(7)
        + b"\x01"
    )
    unavailable_refusal = b"\x02\x04"
    shard_lookup = b"\x03\x00\x00"
    connection = socket.create_connection(("127.0.0.1", cluster.base_port + node_id), 5)
    try:
        connection.sendall(
            b"".join(len(frame).to_bytes(4, "little") + frame for frame in (hello, shard_lookup))
        )
        reply = connection.recv(65536)
    except ConnectionError:
        reply = b""
    if not reply or reply[4:6] == unavailable_refusal:
        connection.close()
        return None
    if reply[4] != 4:
        raise RuntimeError(
            f"expected ShardInfo (message type 4), but node {node_id} sent {reply[:200]!r}"
        )
    return connection


def run_latency_probe(config):
    """Alternate causal writes and reads on 64 keys until standard input closes, and print a JSON
    summary."""
    stop_event = threading.Event()
    threading.Thread(target=lambda: (sys.stdin.read(), stop_event.set()), daemon=True).start()
    latencies, errors = [], {}
    with Client(config) as client:
        sessions = [client.open_session() for _ in range(64)]
        for index, session in enumerate(sessions):
            session.execute_request(
                Request(timeout=20).set_field(f"bystander:{index}", "position", "0")
            )
        print("ready", flush=True)
        while not stop_event.is_set():
            index = len(latencies) % 64
            request = Request("causal").get_field(f"bystander:{index}", "position")
            if len(latencies) // 64 % 2:
                request = Request("causal").set_field(
                    f"bystander:{index}", "position", len(latencies)
                )
            start_time = time.monotonic()
            try:
                sessions[index].execute_request(request)
            except TandemKVError as error:
                errors[type(error).__name__] = errors.get(type(error).__name__, 0) + 1
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.002)
    latencies.sort()
    print(
        json.dumps(
            {
                "request_count": len(latencies),
                "errors": errors,
                "max_latency_ms": round(1000 * max(latencies, default=0)),
            }
        )
    )


class LatencyProbe:
    """Runs run_latency_probe in another process. After the with block, summary holds its result."""

    def __init__(self, cluster):
        self.cluster = cluster

    def __enter__(self):
        self.process = self.cluster.spawn_process(
            sys.executable,
            "-B",
            __file__,
            self.cluster.config,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        if self.process.stdout.readline() != b"ready\n":
            raise RuntimeError("the latency probe could not write its keys")
        return self

    def __exit__(self, *_):
        self.summary = json.loads(self.process.communicate()[0])


if __name__ == "__main__":
    run_latency_probe(sys.argv[1])
