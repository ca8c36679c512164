"""Additions to report_support.py: gateways, a reference redis-server and a binary-safe RESP
connection.
"""

import socket
import subprocess
import sys
import time

from report_support import BASE_PORT, BINARY, PROJECT_DIRECTORY, wait_until

GATEWAY_PORT = BASE_PORT + 50
REDIS_PORT = BASE_PORT + 60
IS_CONTROL = "--control" in sys.argv


class ErrorReply(str):
    def __repr__(self):
        return f"-{self[:160]}"

    def get_prefix(self):
        return self.split(" ", 1)[0]


def is_listening(port):
    try:
        socket.create_connection(("127.0.0.1", port), 1).close()
        return True
    except OSError:
        return False


def start_gateway(cluster, *options, port=GATEWAY_PORT):
    """Returns the process of a gateway that accepts plain writes."""
    help_text = subprocess.run(
        [BINARY, "gateway", "--help"], capture_output=True, text=True, timeout=10
    ).stdout
    plain_write_options = ["--at-least-once"] if "--at-least-once" in help_text else []
    process = cluster.spawn_process(
        f"gateway-{port}", "gateway", "--port", port, *plain_write_options, *options
    )
    assert wait_until(lambda: is_listening(port), 15), cluster.read_log(f"gateway-{port}")
    return process


def start_redis(cluster, port=REDIS_PORT):
    process = subprocess.Popen(
        ["redis-server", "--bind", "127.0.0.1", "--port", str(port), "--save", ""],
        cwd=cluster.directory,
        stdout=subprocess.DEVNULL,
    )
    cluster.child_processes.append(process)
    assert wait_until(lambda: is_listening(port), 10), "redis-server does not listen"
    return process


def run_copy_script(*options, python="/usr/bin/python3", timeout_seconds=150):
    return subprocess.run(
        [
            python,
            PROJECT_DIRECTORY / "examples/copy_from_redis.py",
            f"redis://127.0.0.1:{REDIS_PORT}",
            f"redis://127.0.0.1:{GATEWAY_PORT}",
            *options,
        ],
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
    )


def encode_command(words):
    words = words.split() if isinstance(words, str) else words
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(
        b"$%d\r\n%s\r\n" % (len(word), word) for word in words
    )


class RespConnection:
    def __init__(self, port=GATEWAY_PORT, timeout_seconds=30):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")

    def close(self):
        self.input.close()
        self.socket.close()

    def send_commands(self, *commands):
        self.socket.sendall(b"".join(map(encode_command, commands)))

    def run_pipeline(self, *commands):
        self.send_commands(*commands)
        return [self.read_reply() for _ in commands]

    def run_command(self, command):
        return self.run_pipeline(command)[0]

    def read_reply(self):
        line = self.input.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the server closed the connection")
        marker, text = line[:1], line[1:-2]
        if marker == b"+":
            return text.decode()
        if marker == b"-":
            return ErrorReply(text.decode(errors="replace"))
        if marker == b":":
            return int(text)
        if marker == b"_" or text == b"-1":
            return None
        if marker == b"$":
            data = self.input.read(int(text) + 2)
            if len(data) != int(text) + 2:
                raise ConnectionError("the server closed the connection within a reply")
            return data[:-2]
        if marker == b"%":
            return {self.read_reply(): self.read_reply() for _ in range(int(text))}
        assert marker == b"*", line
        return [self.read_reply() for _ in range(int(text))]


def stop_majority_of_one_shard(cluster):
    """For 7 nodes. Returns a key whose shard has lost its majority, and one that can still be
    written."""
    keys = [f"player:{index}" for index in range(40)]
    cluster.stop_nodes(5, 6, 7)
    time.sleep(4)
    connections = {key: RespConnection() for key in keys}
    for key, connection in connections.items():
        connection.send_commands(["HGET", key, "name"])
    is_served = {key: connection.read_reply() is None for key, connection in connections.items()}
    assert set(is_served.values()) == {False, True}, is_served
    return min(keys, key=is_served.get), max(keys, key=is_served.get)
