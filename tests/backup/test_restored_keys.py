"""Restores of the idempotency records of release 0.1, which also create those of today."""

import concurrent.futures
import json
import tarfile

import pytest
import tandemkv
from cluster_fixtures import SOURCE_DIRECTORY, run_cluster
from tandemkv import Request
from test_transfers import execute_request, get_error, get_output

# It has the record of the key "payment:9", with a deadline in the next century.
RELEASE_BACKUP = SOURCE_DIRECTORY / "tests" / "backup" / "release-0.1.0" / "payment"


def test_repeated_restore_keeps_a_key_applied():
    with run_cluster("--nodes=1", "--shards=2") as cluster:
        get_output(cluster, "restore", RELEASE_BACKUP)
        get_output(cluster, "restore", RELEASE_BACKUP, "--overwrite",
                   "--source-cluster=local-c3d86bdc")
        with pytest.raises(tandemkv.DuplicateError):
            execute_request(cluster, Request().increment_field("payer:9", "coins", 100)
                            .set_idempotency_key("payment:9"))


def test_repeated_restore_keeps_the_older_keys_of_a_backup_of_release_0_2(tmp_path):
    with tarfile.open(SOURCE_DIRECTORY / "tests/upgrade/data/bd0ad7b.tar.xz") as archive:
        (tmp_path / "backup").write_bytes(archive.extractfile("backup").read())
        keys = json.load(archive.extractfile("manifest.json"))["backup_old_keys"]
    assert keys
    with run_cluster("--nodes=1", "--shards=2") as cluster:
        get_output(cluster, "restore", tmp_path / "backup")
        get_output(cluster, "restore", tmp_path / "backup", "--overwrite",
                   "--source-cluster=released")
        for key in keys:
            with pytest.raises(tandemkv.DuplicateError):
                execute_request(cluster, Request().increment_field("payer", "coins", 1)
                                .set_idempotency_key(key))


def test_keys_that_one_part_has_created_do_not_stop_another(tmp_path):
    paths = [tmp_path / f"part-{number}" for number in (1, 2)]
    with run_cluster("--nodes=1", "--shards=2") as source:
        request = Request()
        for index in range(32):
            record = f"idempotency:v1:{{{index % 7}}}:173e76a26bdfd5d4:payment:{index}"
            request.set_field(record, "applied", 1).set_expiry(record, 3600)
        execute_request(source, request)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(lambda index: get_output(source, "backup", paths[index], "--name=a",
                                                   f"--part={index + 1}/2"), range(2)))
    with run_cluster("--nodes=1", "--shards=3") as target:
        for path in paths:
            get_output(target, "restore", path, "--partial")
        assert len(get_output(target, "scan", "idempotency:v2:").split()) == 32
        assert "not empty" in get_error(target, "restore", *paths)
