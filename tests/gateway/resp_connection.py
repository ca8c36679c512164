"""A minimal Redis client that keeps reply types apart, for exact comparisons."""

import contextlib
import re
import socket
import time

NULL_ARRAY = "null array"


class Status(str):
    """A simple string reply."""


class Error(str):
    """An error reply."""


class Push(list):
    """A push message of RESP3."""


def encode_command(*arguments):
    parts = [b"*%d\r\n" % len(arguments)]
    for argument in arguments:
        data = argument if isinstance(argument, bytes) else str(argument).encode()
        parts.append(b"$%d\r\n%s\r\n" % (len(data), data))
    return b"".join(parts)


class RespConnection:
    """Returns a bulk string as bytes, a RESP2 null as None and a RESP3 null as Ellipsis."""

    def __init__(self, port, tls_context=None):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=30)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname="localhost")
        self.reader = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        self.reader.close()
        self.socket.close()

    def close_after_resolution(self):
        """Waits until no indeterminate write can take effect, as the gateway's own close does."""
        with self, contextlib.suppress(ConnectionError):
            while self.run_command("SESSION FLUSH") != "OK":
                time.sleep(0.02)

    def send_commands(self, *commands):
        """Each command is a list of arguments, or a string of space-separated arguments."""
        self.socket.sendall(b"".join(
            encode_command(*(command.split() if isinstance(command, str) else command))
            for command in commands))

    def run_pipeline(self, *commands):
        self.send_commands(*commands)
        return [self.read_reply() for _ in commands]

    def run_command(self, command):
        return self.run_pipeline(command)[0]

    def get_info_count(self, name):
        return int(re.search(rb"%s:(\d+)" % name.encode(), self.run_command("INFO"))[1])

    def read_reply(self):
        line = self.reader.readline()
        if not line:
            raise ConnectionError("the server closed the connection")
        marker, text = line[:1], line[1:-2].decode()
        if marker == b"$":
            return None if text == "-1" else self.reader.read(int(text) + 2)[:-2]
        if line == b"*-1\r\n":
            return NULL_ARRAY
        if marker in b"*~>":
            aggregate = {b"*": list, b"~": frozenset, b">": Push}[marker]
            return aggregate(self.read_reply() for _ in range(int(text)))
        if marker == b",":
            return float(text)
        if marker == b"%":
            return {self.read_reply(): self.read_reply() for _ in range(int(text))}
        return {b"+": Status, b"-": Error, b":": int, b"_": lambda _: Ellipsis}[marker](text)
