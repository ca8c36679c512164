"""A command waits for a reply as long as its bytes arrive."""

import contextlib
import json
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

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


def delay_reports(source, destination):
    """Each reply to `status` takes longer than the first timeout of its call."""
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            time.sleep(1.2 if b"boot_id" in data else 0)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


@contextlib.contextmanager
def proxy_first_node(cluster, copy_bytes):
    """Yields the path of a configuration in which node 1 has the address of a proxy."""
    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client, node = listener.accept()[0], socket.create_connection((host, int(port)))
                pool.submit(copy_bytes, client, node)
                pool.submit(copy_bytes, node, client)

    with ThreadPoolExecutor(64) as pool, socket.create_server(("127.0.0.1", 0)) as listener:
        config_text = cluster.config_path.read_text()
        host, port = re.search(r'^address = "(.*):(\d+)"', config_text, re.MULTILINE).groups()
        config_path = cluster.directory / "proxy.toml"
        config_path.write_text(
            config_text.replace(f"{host}:{port}", f"{host}:{listener.getsockname()[1]}"))
        pool.submit(accept_connections)
        try:
            yield config_path
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def test_reply_that_arrives_slowly_does_not_time_out():
    with (run_cluster("--nodes=1", "--shards=1") as cluster,
          proxy_first_node(cluster, forward_bytes) as config_path):
        assert "failure_timeout" in cluster.run_tandemkv("config", "get", "--config", config_path)


@pytest.mark.parametrize("node_count", [1, 3])
def test_status_waits_for_a_slow_node_that_is_not_down(node_count):
    with (run_cluster(f"--nodes={node_count}", "--shards=1",
                      "--set=settings.failure_timeout=5s") as cluster,
          proxy_first_node(cluster, delay_reports) as config_path):
        status = json.loads(cluster.run_tandemkv("status", "--json", "--config", config_path))
        assert status["nodes"][0]["is_up"]
