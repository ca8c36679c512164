"""The exit status and the cursors of `tandemkv changes`."""

import base64
import ctypes
import ctypes.util
import json
import subprocess

from cluster_fixtures import BIN_DIRECTORY, run_cluster
from operations_support import wait_until


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def encode_cursor_of_version_1(cluster_id, next_index):
    """As release 0.3 prints it, for one shard and without a filter."""
    body = b"".join(map(encode_varint, [1, cluster_id, 0, 0, 0, 1, 0, next_index, 0]))
    compute_hash = ctypes.CDLL(ctypes.util.find_library("xxhash")).XXH3_64bits
    compute_hash.restype = ctypes.c_uint64
    checksum = compute_hash(body, ctypes.c_size_t(len(body))) % 2**32
    return base64.urlsafe_b64encode(body + encode_varint(checksum)).decode().rstrip("=")


def parse_lines(output, line_type):
    return [line for line in map(json.loads, output.splitlines()) if line["type"] == line_type]


def test_continues_at_cursor_of_release_0_3():
    with run_cluster("--nodes", "1", "--shards", "1") as cluster:
        for value in ("first", "second"):
            cluster.run_client_command("set", "player", "item", value)
        first, second = parse_lines(cluster.run_client_command("changes"), "changed")
        status = json.loads(cluster.run_client_command("status", "--json"))
        old_cursor = encode_cursor_of_version_1(int(status["cluster_id"], 16), first["index"] + 1)

        output = cluster.run_client_command("changes", "--cursor", old_cursor)

        assert parse_lines(output, "changed") == [second]
        cursor = parse_lines(output, "cursor")[-1]["cursor"]
        assert "changed" not in cluster.run_client_command("changes", "--cursor", cursor)


def test_gap_gives_exit_status_3_without_options():
    with run_cluster("--nodes", "1", "--shards", "1", "--set", "settings.history_retention=1s",
                     "--set", "settings.checkpoint_interval=1s") as cluster:
        results = []

        def write_and_find_gap():
            cluster.run_client_command("set", "player", "save", "x" * 100_000)
            results.append(subprocess.run(
                [BIN_DIRECTORY / "tandemkv", "changes", "--config", cluster.config_path],
                capture_output=True, text=True, check=False))
            return parse_lines(results[-1].stdout, "gap")

        wait_until(write_and_find_gap)

        assert [result.returncode for result in results] == [0] * (len(results) - 1) + [3]
        assert not parse_lines(cluster.run_client_command("changes", "--since", "now"), "gap")
