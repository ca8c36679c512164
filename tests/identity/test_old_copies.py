"""Copies of a data directory, or of a part of it, that lack acknowledged writes."""

import os
import shutil

import pytest
from manual_cluster import prepare_cluster

KEYS = [f"player:{index}" for index in range(12)]


@pytest.mark.parametrize("replica_count", [1, 3])
def test_drained_nodes_do_not_serve_from_copies(replica_count):
    founders = range(1, replica_count + 1)
    successors = range(replica_count + 1, 2 * replica_count + 1)
    with prepare_cluster(replica_count, replica_count) as cluster:
        if replica_count == 1:
            cluster.add_setting("trust_disks_after_reboot = true")
        cluster.declare_nodes(*successors)
        cluster.create_cluster(*founders, *successors)
        for key in KEYS:
            cluster.run_client_command("set", key, "coins", "100")
        cluster.kill_nodes(*founders)
        for node_id in founders:
            shutil.copytree(cluster.get_data_directory(node_id), cluster.directory / str(node_id))
        cluster.spawn_nodes(*founders)
        cluster.wait_until_healthy()
        cluster.run_client_command("node", "add", *map(str, successors))
        cluster.run_client_command("node", "drain", *map(str, founders))
        for key in KEYS:
            cluster.run_client_command("set", key, "coins", "150")
        cluster.wipe_nodes(*founders)
        cluster.kill_nodes(*successors)
        cluster.clear_markers()
        for node_id in founders:
            (cluster.directory / str(node_id)).rename(cluster.get_data_directory(node_id))
        cluster.spawn_nodes(*successors)
        cluster.spawn_nodes(*founders)

        for key in KEYS:  # Each new client asks the founders first.
            assert cluster.run_client_command("get", key, "coins", "--timeout-ms=30000") == "150\n"
        if replica_count == 1:  # The clock of a drained node does not count.
            cluster.run_client_command("clock", "confirm")
        cluster.wait_until_healthy()


@pytest.mark.parametrize("damage", ["empty", "truncate", "flip"])
def test_sole_replica_refuses_a_damaged_wal_until_it_is_put_back(damage):
    value = b"v" * 20000
    with prepare_cluster(1, 1) as cluster:
        cluster.create_cluster(1)
        for key in KEYS:
            cluster.run_client_command("set", key, "save", value)
        cluster.run_client_command("set", "last", "coins", "150")
        cluster.kill_nodes(1)
        cluster.clear_markers()
        directory = cluster.get_data_directory(1)
        segment = max(path for path in directory.glob("wal/*.wal") if value in path.read_bytes())
        contents = segment.read_bytes()
        offset = contents.rindex(value) + len(value) // 2
        if damage == "flip":
            segment.write_bytes(contents[:offset] + b"w" + contents[offset + 1:])
        else:
            os.truncate(segment, offset if damage == "truncate" else 0)

        cluster.processes[1] = cluster.start_command(
            "server", "--node-id", 1, "--data-directory", directory)
        assert "the WAL is corrupt" in cluster.processes[1].communicate(timeout=30)[0]
        segment.write_bytes(contents)
        cluster.spawn_nodes(1)
        cluster.vouch_for_disks()
        cluster.run_client_command("clock", "confirm")
        cluster.wait_until_healthy()
        assert cluster.run_client_command("get", "last", "coins") == "150\n"
