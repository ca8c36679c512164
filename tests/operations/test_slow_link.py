"""A command waits for a reply as long as its bytes arrive."""

import contextlib
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_fixtures import run_cluster


def forward_bytes(source, destination):
    """Each cluster map takes twice the timeout of its call."""
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            is_map = b"assignments" in data
            for part in [bytes([byte]) for byte in data] if is_map else [data]:
                destination.sendall(part)
                time.sleep(4 / len(data) if is_map else 0)
        destination.shutdown(socket.SHUT_WR)


def test_reply_that_arrives_slowly_does_not_time_out(tmp_path):
    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client, node = listener.accept()[0], socket.create_connection((host, int(port)))
                pool.submit(forward_bytes, client, node)
                pool.submit(forward_bytes, node, client)

    with (ThreadPoolExecutor(64) as pool, run_cluster("--nodes=1", "--shards=1") as cluster,
          socket.create_server(("127.0.0.1", 0)) as listener):
        address = json.loads(cluster.run_client_command("status", "--json"))["nodes"][0]["address"]
        host, port = address.split(":")
        (tmp_path / "cluster.toml").write_text(cluster.config_path.read_text().replace(
            address, f"{host}:{listener.getsockname()[1]}"))
        pool.submit(accept_connections)
        try:
            assert "failure_timeout" in cluster.run_tandemkv("config", "get", "--config",
                                                             tmp_path / "cluster.toml")
        finally:
            listener.shutdown(socket.SHUT_RDWR)
