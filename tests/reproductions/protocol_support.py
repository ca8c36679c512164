"""Additions to report_support: shard lookup, and a TCP proxy between one client and the nodes.
"""
import ctypes
import socket
import threading

import sys
from report_support import Request, TandemKVError

IS_CONTROL = "--control" in sys.argv
_xxhash = ctypes.CDLL("libxxhash.so.0")
_xxhash.XXH3_64bits.restype = ctypes.c_uint64
_xxhash.XXH3_64bits.argtypes = [ctypes.c_char_p, ctypes.c_size_t]


def get_key_shard(key, shard_count):
    """Precondition: key has no {tag}."""
    return (_xxhash.XXH3_64bits(key.encode(), len(key.encode())) >> 32) * shard_count >> 32


def find_key(prefix, shard, shard_count):
    return next(
        key
        for key in (f"{prefix}:{index}" for index in range(100000))
        if get_key_shard(key, shard_count) == shard
    )


def get_leaders(cluster):
    """Returns the node id of each shard's leader, by shard index."""
    return [shard["leader"] for shard in cluster.get_status()["shards"]]


def execute_request(session, request):
    """Returns the Reply or the TandemKVError."""
    try:
        return session.execute_request(request)
    except TandemKVError as error:
        return error


def fill_record(client, key, field_count, value="1"):
    session = client.open_session()
    for first_index in range(0, field_count, 2000):
        request = Request(timeout=30)
        for index in range(first_index, min(first_index + 2000, field_count)):
            request.set_field(key, f"member:{index}", value)
        session.execute_request(request)


class NodeProxy:
    """Forwards 127.0.0.1:listen_port to 127.0.0.1:target_port. The flags discard the bytes of one
    direction. Requests wait while the event forwards_requests is clear."""

    def __init__(self, listen_port, target_port):
        self.target_port, self.sockets = target_port, []
        self.discards_replies = self.discards_requests = False
        self.forwards_requests = threading.Event()
        self.forwards_requests.set()
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client_socket, _ = self.listener.accept()
            try:
                node_socket = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client_socket.close()
                continue
            self.sockets += [client_socket, node_socket]
            for arguments in (
                (client_socket, node_socket, "discards_requests"),
                (node_socket, client_socket, "discards_replies"),
            ):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, flag_name):
        try:
            while data := source.recv(1 << 16):
                if flag_name == "discards_requests":
                    self.forwards_requests.wait()
                if not getattr(self, flag_name):
                    destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def close_connections(self):
        sockets, self.sockets = self.sockets, []
        for open_socket in sockets:
            try:
                open_socket.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
