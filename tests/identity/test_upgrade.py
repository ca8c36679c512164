"""Data directories and a backup that version 0.1.0 wrote; see make_release_data.py."""

import json
import pathlib
import shutil
import tarfile
import time

import pytest
import tandemkv
from make_release_data import read_records
from manual_cluster import prepare_cluster, wait_until

ARCHIVE_PATH = pathlib.Path(__file__).parent / "release-0.1.0" / "cluster.tar.xz"


def extract_archive(directory):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)


@pytest.fixture
def cluster():
    with prepare_cluster(name="released") as cluster:
        extract_archive(cluster.directory)
        yield cluster


def expect_records(cluster, section):
    expected = json.loads((cluster.directory / "manifest.json").read_text())[section]
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        assert read_records(tandemkv, client.open_session(), list(expected)) == expected
    assert sorted(cluster.run_client_command("scan").split()) == sorted(
        key for key, record in expected.items() if record["fields"])


def wait_for_upgrade(cluster):
    def is_upgraded():
        status = cluster.get_status()
        return (status["is_healthy"] and int(status["cluster_id"], 16) > 1
                and not status["legacy_nodes"])

    wait_until(is_upgraded)
    return cluster.get_status()["cluster_id"]


def test_restart_opens_all_data_and_assigns_a_random_id(cluster):
    cluster_ids = set()
    for _ in range(2):
        cluster.spawn_nodes(1, 2, 3)
        expect_records(cluster, "cluster")
        cluster_ids.add(wait_for_upgrade(cluster))
        assert "already belong" in cluster.run_client_command("cluster", "create")
        cluster.wipe_nodes(1, 2, 3)
        cluster.clear_markers()
        extract_archive(cluster.directory)
    assert len(cluster_ids) == 2


def test_upgrade_survives_interruptions(cluster):
    for delay_seconds in (0, 0.05, 0.1, 0.2, 0.3):
        cluster.spawn_nodes(1, 2, 3)
        time.sleep(delay_seconds)
        cluster.kill_nodes(1, 2, 3)
        cluster.clear_markers()
    cluster.spawn_nodes(1, 2, 3)

    wait_for_upgrade(cluster)
    expect_records(cluster, "cluster")


def test_node_that_was_down_is_upgraded_later(cluster):
    cluster.spawn_nodes(1, 2)
    # The archive has no runtime markers, as after a reboot.
    cluster.run_client_command("shard", "vouch", "--all", "--disk-is-current")
    expect_records(cluster, "cluster")
    cluster_id = cluster.get_status()["cluster_id"]
    cluster.spawn_nodes(3)

    assert wait_for_upgrade(cluster) == cluster_id


@pytest.mark.parametrize("is_upgraded", [True, False])
def test_released_volume_is_refused_by_a_cluster_that_expects_none(cluster, is_upgraded):
    volume = shutil.copytree(cluster.get_data_directory(3), cluster.directory / "volume")
    cluster.spawn_nodes(1, 2, 3)
    if not is_upgraded:
        cluster.wipe_nodes(1, 2, 3)
        cluster.create_cluster(1, 2, 3)
    wait_for_upgrade(cluster)
    cluster.wipe_nodes(3)
    volume.rename(cluster.get_data_directory(3))
    cluster.spawn_nodes(3)

    assert "version 0.1.0 without an id" in cluster.get_status()["nodes"][2]["error"]


def test_backup_is_restored_whole_and_known_by_its_name(cluster):
    backup_path = cluster.directory / "backup"
    with prepare_cluster(1, 1, shard_count=3) as target:
        target.create_cluster(1)
        shutil.copy(cluster.directory / "manifest.json", target.directory)
        assert "--source-cluster" in target.get_error("restore", "--overwrite", backup_path)
        target.run_client_command("restore", backup_path)
        expect_records(target, "backup")

    cluster.spawn_nodes(1, 2, 3)
    cluster.run_client_command("restore", "--overwrite", backup_path)
