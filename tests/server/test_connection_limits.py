"""Clients at a node's descriptor limit must not keep peers, operators or files out."""

import contextlib
import signal
import socket
import struct
import subprocess
import time
import tomllib

import pytest

from cluster_fixtures import BIN_DIRECTORY, run_cluster

DESCRIPTOR_LIMIT = 256
HELLO, REFUSAL, SHARD_LOOKUP = 1, 2, 3
WIRE_VERSION, CLUSTER_VERSION = 3, 4


def encode_frame(*values):
    return struct.pack("<I", len(values)) + bytes(values)


def send_lookup(connection, config, node_id):
    """Returns the payload of the node's first frame."""
    name = config["name"].encode()
    connection.sendall(
        encode_frame(HELLO, WIRE_VERSION, len(name), *name, config["shard_count"], node_id,
                     *[0] * 7, CLUSTER_VERSION) + encode_frame(SHARD_LOOKUP, 0, 0))
    with connection.makefile("rb") as reader:
        return reader.read(struct.unpack("<I", reader.read(4))[0])


@pytest.mark.parametrize("sends_hello", [True, False])
def test_restarted_node_and_operator_connect_while_clients_are_at_the_limit(sends_hello):
    with run_cluster("--nodes", "3", "--shards", "4") as cluster, contextlib.ExitStack() as stack:
        cluster.signal_nodes(signal.SIGKILL)
        subprocess.run(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", BIN_DIRECTORY / "tandemkv",
                        "cluster", "start", "--data-directory", cluster.directory],
                       env=cluster.environment, check=True)
        cluster.signal_nodes(signal.SIGKILL, 3)
        config = tomllib.loads(cluster.config_path.read_text())
        for node in config["nodes"][:2]:
            address = ("127.0.0.1", int(node["address"].split(":")[1]))
            payloads = []
            for _ in range(DESCRIPTOR_LIMIT):
                stack.enter_context(socket.create_connection(address, 30))
                if sends_hello:
                    connection = stack.enter_context(socket.create_connection(address, 30))
                    payloads.append(send_lookup(connection, config, node["id"]))
                    if payloads[-1][0] == REFUSAL:
                        connection.close()
            if sends_hello:
                assert payloads[DESCRIPTOR_LIMIT // 4][0] != REFUSAL
                assert b"limit on open files" in payloads[-1]

        cluster.start_nodes()
        deadline = time.monotonic() + 60
        while True:
            with contextlib.suppress(subprocess.CalledProcessError):
                cluster.run_client_command("status", "--check")
                break
            assert time.monotonic() < deadline, "the cluster is not healthy"
