"""The data of each released commit; see make_killed_cluster.py."""

import json
import pathlib
import tarfile

import pytest
from account_check import check_account
from manual_cluster import prepare_cluster, wait_until
from tandemkv import Client, DuplicateError, OverloadedError, Request

FIRST_RELEASE = "701bbb9"  # Its clients have no idempotency keys.

pytestmark = pytest.mark.parametrize("commit", [FIRST_RELEASE, "bd0ad7b", "3fa47af"])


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


def test_backup_restores_into_another_shard_count(commit, make_cluster, tmp_path):
    manifest = extract_archive(commit, tmp_path)
    cluster = make_cluster("--nodes", "1", "--shards", "3")
    cluster.run_client_command("restore", tmp_path / "backup")

    with Client(cluster.config_path, default_timeout=30) as client:
        for account, min_rounds in manifest["rounds_before_backup"].items():
            check_account(client.open_session(), account, min_rounds,
                          manifest["rounds_after_backup"][account] + 2, commit != FIRST_RELEASE)
        assert all(is_reported_as_duplicate(client, key) for key in manifest["backup_old_keys"])
