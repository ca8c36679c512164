"""The exit status, the filters and the cursors of `tandemkv changes`."""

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


def run_changes(cluster, *options):
    return subprocess.run(
        [BIN_DIRECTORY / "tandemkv", "changes", "--config", cluster.config_path, *options],
        capture_output=True, text=True, check=False)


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
            results.append(run_changes(cluster))
            return parse_lines(results[-1].stdout, "gap")

        wait_until(write_and_find_gap)

        assert [result.returncode for result in results] == [0] * (len(results) - 1) + [3]
        assert not parse_lines(cluster.run_client_command("changes", "--since", "now"), "gap")


def test_parts_divide_the_writes_and_keep_their_cursors():
    with run_cluster("--nodes", "1", "--shards", "4") as cluster:
        keys = [f"player:{number}" for number in range(24)]
        for key in keys:
            cluster.run_client_command("set", key, "coins", "1")

        outputs = [cluster.run_client_command("changes", "--part", f"{number}/3")
                   for number in (1, 2, 3)]

        part_keys = [[line["key"] for line in parse_lines(output, "changed")] for output in outputs]
        assert all(part_keys) and sorted(sum(part_keys, [])) == sorted(keys)
        cursor = parse_lines(outputs[1], "cursor")[-1]["cursor"]
        cluster.run_client_command("set", part_keys[1][0], "coins", "2")
        output = cluster.run_client_command("changes", "--part", "2/3", "--cursor", cursor)
        assert [line["key"] for line in parse_lines(output, "changed")] == part_keys[1][:1]
        for options, message in [(["--cursor", cursor], "repeat its --part"),
                                 (["--cursor", cursor, "--part", "3/3"], "repeat its --part"),
                                 (["--part", "1/5"], "shard_count=4"),
                                 (["--part", "0/2"], "N from 1 to COUNT")]:
            result = run_changes(cluster, *options)
            assert result.returncode != 0 and message in result.stderr


def test_selects_fields_and_consistency():
    with run_cluster("--nodes", "1", "--shards", "1") as cluster:
        for field in ("coins", "item:7", "name"):
            cluster.run_client_command("set", "player", field, "1")
        cluster.run_client_command("set", "player", "position", "2", "--consistency", "causal")
        cluster.run_client_command("delete-record", "player")

        def list_changes(*options):
            lines = parse_lines(cluster.run_client_command("changes", *options), "changed")
            return [sorted(change.get("field", change["kind"]) for change in line["changes"])
                    for line in lines]

        assert list_changes("--field", "coins", "--field", "item:*") == [
            ["coins"], ["item:7"], ["delete_record"]]
        assert list_changes("--consistency", "causal") == [["position"]]
        assert list_changes("--consistency", "strong", "--field", "position") == [["delete_record"]]
        assert run_changes(cluster, "--consistency", "weak").returncode != 0
