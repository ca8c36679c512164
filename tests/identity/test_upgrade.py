"""Data directories and backups that the releases wrote; see make_release_data.py."""

import json
import pathlib
import shutil
import tarfile
import time

import pytest
import tandemkv
from make_large_shard_data import list_account_writes
from make_release_data import read_records
from manual_cluster import prepare_cluster, wait_until

for_each_release = pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])


def extract_archive(directory, release="0.1.0", name="cluster"):
    path = pathlib.Path(__file__).parent / f"release-{release}" / f"{name}.tar.xz"
    with tarfile.open(path) as archive:
        archive.extractall(directory)


@pytest.fixture
def release():
    return "0.1.0"


@pytest.fixture
def cluster(release):
    with prepare_cluster(name="released") as cluster:
        extract_archive(cluster.directory, release)
        yield cluster


def expect_records(cluster, section):
    cluster.add_cluster_id()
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
        cluster.remove_cluster_id()
        extract_archive(cluster.directory)
    assert len(cluster_ids) == 2


@for_each_release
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
    arguments = ["shard", "vouch", "--all", "--disk-is-current"]
    assert "--former-machine-is-reset" in cluster.get_error(*arguments)  # It names no machine.
    cluster.run_client_command(*arguments, "--former-machine-is-reset")
    wait_until(lambda: int(cluster.get_status()["cluster_id"], 16) > 1)
    cluster_id = cluster.get_status()["cluster_id"]
    id_line = f'cluster_id = "{cluster_id}"'
    assert id_line in cluster.try_command("cluster", "create")[1]
    cluster.config_path.write_text(f"{id_line}\n{cluster.config_path.read_text()}")
    expect_records(cluster, "cluster")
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


@for_each_release
def test_backup_is_restored_whole_and_known_by_its_name(cluster):
    backup_path = cluster.directory / "backup"
    with prepare_cluster(1, 1, shard_count=3) as target:
        target.create_cluster(1)
        shutil.copy(cluster.directory / "manifest.json", target.directory)
        assert "--source-cluster" in target.get_error("restore", "--overwrite", backup_path)
        target.run_client_command("restore", backup_path)
        expect_records(target, "backup")

    cluster.spawn_nodes(1, 2, 3)
    cluster.add_cluster_id()
    cluster.wait_until_healthy()
    cluster.run_client_command("restore", "--overwrite", backup_path)


def test_partitions_and_value_files_of_0_2_0_survive_interrupted_merges():
    expected = {}
    for key, fields in list_account_writes():
        old_fields = expected[key]["fields"] if fields and key in expected else {}
        expected[key] = {"deadline": None, "fields": old_fields | fields}
    with prepare_cluster(1, 1, shard_count=1, name="released") as cluster:
        def expect_accounts():
            cluster.add_cluster_id()
            with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
                is_equal = read_records(tandemkv, client.open_session(), list(expected)) == expected
            assert is_equal

        extract_archive(cluster.directory, "0.2.0", "large-shard")
        store_directory = cluster.get_data_directory(1) / "store"
        # A link to itself fails like a file without permissions, and does so for root too.
        value_path = min(store_directory.glob("*.values"))
        moved_path = value_path.rename(cluster.directory / "moved")
        value_path.symlink_to(value_path)
        assert "cannot open the record store" in cluster.get_error(
            "server", "--node-id", 1, "--data-directory", cluster.get_data_directory(1))
        moved_path.rename(value_path)
        cluster.add_setting("trust_disks_after_reboot = true")  # The archive has no marker.

        for delay_seconds in (0, 0.1, 0.5):
            cluster.spawn_nodes(1)
            expect_accounts()
            time.sleep(delay_seconds)
            cluster.kill_nodes(1)
        cluster.spawn_nodes(1)
        wait_until(lambda: not list(store_directory.glob("*.values")))
        expect_accounts()
