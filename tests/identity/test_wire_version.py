"""Programs of different wire versions name that cause. The frames are those of version 0.1.0."""

import socket
import struct
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
import tandemkv

HELLO_TYPE, REFUSAL_TYPE = 1, 2
INVALID_CODE = 7


def make_frame(*byte_values):
    return struct.pack("<I", len(byte_values)) + bytes(byte_values)


def test_node_sends_a_refusal_that_an_older_client_can_decode(make_cluster):
    cluster = make_cluster("--nodes", "1", "--shards", "1")
    host, port = tomllib.loads(cluster.config_path.read_text())["nodes"][0]["address"].split(":")
    with socket.create_connection((host, port), timeout=30) as client:
        client.sendall(make_frame(HELLO_TYPE, 2, 4, *b"game", 1, 1, 0, 0, 0, 0))
        frame = client.makefile("rb").read()
    message = frame[7:]
    assert frame == make_frame(REFUSAL_TYPE, frame[5], len(message), *message)
    assert b"wire version 3, but got version 2" in message


def test_client_reports_the_refusal_of_an_older_node():
    message = b"expected a Hello of wire version 2, but got version 3"
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        client = pool.submit(tandemkv.Client, f"127.0.0.1:{listener.getsockname()[1]}")
        listener.settimeout(0.05)
        while not client.done():
            try:
                connection = listener.accept()[0]
            except TimeoutError:
                continue
            with connection:
                connection.recv(4096)
                connection.sendall(make_frame(REFUSAL_TYPE, INVALID_CODE, len(message), *message))
    with pytest.raises(tandemkv.TandemKVError, match=message.decode()):
        client.result()
