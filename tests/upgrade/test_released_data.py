"""The data of each released commit; see make_killed_cluster.py and make_archived_cluster.py."""

import json
import pathlib
import shutil
import tarfile

import pytest
from account_check import check_account
from archive_support import Archive
from manual_cluster import prepare_cluster, wait_until
from tandemkv import Client, DuplicateError, OverloadedError, Request

FIRST_RELEASE = "701bbb9"  # Its clients have no idempotency keys.

for_each_release = pytest.mark.parametrize(
    "commit", [FIRST_RELEASE, "bd0ad7b", "3fa47af", "a6db2276"])


def extract_archive(commit, directory):
    with tarfile.open(pathlib.Path(__file__).parent / "data" / f"{commit}.tar.xz") as archive:
        archive.extractall(directory)
    return json.loads((directory / "manifest.json").read_text())


def is_reported_as_duplicate(client, key):
    """Returns False while the conversion runs."""
    with pytest.raises((DuplicateError, OverloadedError)) as error:
        client.open_session().execute_request(
            Request().increment_field("payer", "coins", 1).set_idempotency_key(key))
    return error.type is DuplicateError


def start_without_minority(cluster):
    """The data has no runtime markers, so it needs a vouch."""
    cluster.config_path.write_text(f'cluster_id = "any"\n{cluster.config_path.read_text()}')
    cluster.spawn_nodes(1, 2)
    cluster.vouch_for_disks()


@for_each_release
def test_cluster_serves_at_version_4_while_a_minority_is_down(commit):
    with prepare_cluster(name="released") as cluster:
        manifest = extract_archive(commit, cluster.directory)
        start_without_minority(cluster)
        wait_until(lambda: cluster.try_command("add-to-field", "bank", "coins", 1)[0] == 0)
        assert cluster.run_client_command(
            "get", manifest["witness_key"], "owner") == f"{manifest['witness_value']}\n"
        assert cluster.get_status()["cluster_version"] == 4

        cluster.spawn_nodes(3)
        cluster.wait_until_healthy()
        assert cluster.get_status()["cluster_version"] == 5
        cluster.run_client_command("shard", "compare")


@for_each_release
def test_cluster_that_was_killed_under_load_opens_whole(commit):
    with prepare_cluster(name="released") as cluster:
        manifest = extract_archive(commit, cluster.directory)
        for _ in range(2):  # The second start reads what the first has converted.
            cluster.spawn_nodes(1, 2, 3)
            cluster.add_cluster_id()
            with Client(cluster.config_path, default_timeout=30) as client:
                for key in reversed(manifest["old_keys"]):
                    wait_until(lambda: is_reported_as_duplicate(client, key))
                cluster.wait_until_healthy()
                session = client.open_session()
                reply = session.execute_request(
                    Request().get_field(manifest["witness_key"], "owner"))
                assert reply.results[0].value == manifest["witness_value"].encode()
                # The load may have died between the end of a round and its report.
                for account, rounds in manifest["rounds"].items():
                    check_account(session, account, rounds, rounds + 2, commit != FIRST_RELEASE)
            assert cluster.get_status()["cluster_version"] == 5
            cluster.run_client_command("shard", "compare")
            cluster.kill_nodes(1, 2, 3)


@for_each_release
def test_backup_restores_into_another_shard_count(commit, make_cluster, tmp_path):
    manifest = extract_archive(commit, tmp_path)
    cluster = make_cluster("--nodes", "1", "--shards", "3")
    cluster.run_client_command("restore", tmp_path / "backup")

    with Client(cluster.config_path, default_timeout=30) as client:
        for account, min_rounds in manifest["rounds_before_backup"].items():
            check_account(client.open_session(), account, min_rounds,
                          manifest["rounds_after_backup"][account] + 2, commit != FIRST_RELEASE)
        assert all(is_reported_as_duplicate(client, key) for key in manifest["backup_old_keys"])


def check_final_rounds(cluster, manifest):
    with Client(cluster.config_path, default_timeout=30) as client:
        for account, rounds in manifest["rounds"].items():
            check_account(client.open_session(), account, rounds, rounds)


@pytest.mark.parametrize("source", ["backup", "archive"])
def test_restores_cluster_with_splits(source, make_cluster, tmp_path):
    manifest = extract_archive("a6db2276-archive", tmp_path)
    cluster = make_cluster("--nodes", "1", "--shards", "4")
    cluster.run_client_command("restore", *([tmp_path / "backup"] if source == "backup"
                                            else ["--archive", f"file://{tmp_path}/archive",
                                                  "--at", "latest"]))
    check_final_rounds(cluster, manifest)


def test_continues_archive_and_promotes_standby(tmp_path):
    manifest = extract_archive("a6db2276-archive", tmp_path / "released")
    with (prepare_cluster(shard_count=2) as primary, prepare_cluster(shard_count=2) as standby,
          Archive(primary, tmp_path) as archive):
        for name, directory in (("primary", primary.directory), ("standby", standby.directory),
                                ("archive", archive.path)):
            shutil.copytree(tmp_path / "released" / name, directory, dirs_exist_ok=True)
        for cluster in (primary, standby):
            cluster.spawn_nodes(1, 2, 3)
            cluster.add_cluster_id()
            cluster.wait_until_healthy()
        primary.run_client_command("set", "release", "name", "new")
        archive.start_archiver()
        archive.start_applier(standby)
        archive.run_command("standby", "promote", archive.url, "--planned",
                            "--config", standby.config_path)

        assert standby.run_client_command("get", "release", "name") == "new\n"
        check_final_rounds(standby, manifest)
        archive.run_command("archive", "verify", archive.url)
