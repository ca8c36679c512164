"""A TCP proxy on loopback that loses replies, delays requests and cuts connections."""

import contextlib
import copy
import re
import selectors
import socket
import struct
import threading
import time


class CuttingProxy:
    """Forwards each new connection to target_port."""

    def __init__(self, target_port, address=("127.0.0.1", 0)):
        self.target_port = target_port
        self.listener = socket.create_server(address)
        self.port = self.listener.getsockname()[1]
        self.selector = selectors.DefaultSelector()
        self.selector.register(self.listener, selectors.EVENT_READ)
        self.server_sockets = {}  # By client socket.
        self.muted_sockets = set()
        self.abandoned_sockets = []
        self.reply_trigger = None
        self.dropped_count = 0
        self.request_delay_seconds = 0  # Of each segment from a client.
        self.delay_trigger = None
        self.delayed_requests = {}  # By server socket.
        self.is_release_requested = False
        self.requested_cut = None
        self.cut_finished = threading.Event()
        self.is_running = True
        self.thread = threading.Thread(target=self.forward_data)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *exception):
        self.cut_connections()
        self.is_running = False
        self.thread.join()
        for resource in [self.listener, self.selector, *self.abandoned_sockets]:
            resource.close()

    def drop_replies_after(self, request_bytes):
        """Until the next cut, a connection that has sent request_bytes gets no reply."""
        self.dropped_count = 0
        self.reply_trigger = request_bytes

    def delay_requests_from(self, request_bytes: bytes) -> None:
        """A connection's input from request_bytes on goes to delayed_requests."""
        self.delay_trigger = request_bytes

    def release_requests(self):
        """Ends the delay, and delivers delayed_requests in their order."""
        self.is_release_requested = True

    def cut_connections(self, client_side="fin", server_side="fin"):
        """Each side gets "fin" or "rst", or stays "open"."""
        self.cut_finished.clear()
        self.requested_cut = (client_side, server_side)
        assert self.cut_finished.wait(60)

    def forward_data(self):
        while self.is_running:
            for key, _ in self.selector.select(0.005):
                if key.fileobj is self.listener:
                    self.accept_connection()
                elif key.fileobj.fileno() >= 0:
                    self.forward_segment(key.fileobj, key.data)
            if self.is_release_requested:
                self.is_release_requested, self.delay_trigger = False, None
                while self.delayed_requests:
                    server, data = self.delayed_requests.popitem()
                    with contextlib.suppress(OSError):
                        server.sendall(data)
            if self.requested_cut:
                for client in list(self.server_sockets):
                    self.close_pair(client, *self.requested_cut)
                self.requested_cut = self.reply_trigger = None
                self.cut_finished.set()

    def accept_connection(self):
        client = self.listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", self.target_port))
        except OSError:
            client.close()
            return
        self.server_sockets[client] = server
        for endpoint in (client, server):
            endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.selector.register(endpoint, selectors.EVENT_READ, client)

    def forward_segment(self, source, client):
        server = self.server_sockets[client]
        if source is client and self.request_delay_seconds:
            time.sleep(self.request_delay_seconds)
        with contextlib.suppress(OSError):
            if data := source.recv(1 << 16):
                if source in self.muted_sockets:
                    self.dropped_count += data.count(b"\r\n")
                    return
                if source is client and (server in self.delayed_requests or (
                        self.delay_trigger and self.delay_trigger in data)):
                    self.delayed_requests[server] = self.delayed_requests.get(server, b"") + data
                    return
                if source is client and self.reply_trigger and self.reply_trigger in data.upper():
                    self.muted_sockets.add(server)
                (server if source is client else client).sendall(data)
                return
        self.close_pair(client, "fin", "fin")

    def close_pair(self, client, client_side, server_side):
        server = self.server_sockets.pop(client)
        for endpoint, action in [(client, client_side), (server, server_side)]:
            self.selector.unregister(endpoint)
            if action == "rst":
                endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            if action == "open":
                self.abandoned_sockets.append(endpoint)
            else:
                endpoint.close()


@contextlib.contextmanager
def proxy_first_node(cluster):
    """Yields a proxy, and a copy of cluster whose clients reach the first node through it."""
    config = cluster.config_path.read_text()
    match = re.search(r'^address = "(127.0.0.1:(\d+))"', config, re.MULTILINE)
    with CuttingProxy(int(match[2])) as proxy:
        proxied_cluster = copy.copy(cluster)
        proxied_cluster.config_path = cluster.directory / "proxy.toml"
        proxied_cluster.config_path.write_text(config.replace(match[1], f"127.0.0.1:{proxy.port}"))
        yield proxy, proxied_cluster
