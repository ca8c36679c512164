"""The commands that load or delete records, with a node that reports the level of release 0.2.0."""

import json
import subprocess

import pytest
from cluster_fixtures import BIN_DIRECTORY, Cluster, reserve_ports, run_cluster
from test_rolling_upgrade import run_next

RECORDS = [{"key": "player:1", "fields": {"coins": "1"}},
           {"key": "player:2", "fields": {"friends": {"set": ["ada"]}}}]


@pytest.fixture
def old_cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.environment["TANDEMKV_TEST_FIRST_LEVEL"] = "1"
    try:
        run_next(cluster, "cluster", "start", "--data-directory", cluster.directory, "--nodes=1",
                 "--shards=2", f"--base-port={reserve_ports(2)}",
                 "--set=settings.wal_segment_bytes=1MiB")
        yield cluster
    finally:
        run_next(cluster, "cluster", "stop", "--data-directory", cluster.directory)


def test_commands_name_the_old_release_before_they_write(old_cluster, tmp_path):
    records_path, backup_path = tmp_path / "records", tmp_path / "backup"
    records_path.write_text("\n".join(map(json.dumps, RECORDS)))
    with run_cluster("--nodes=1", "--shards=2") as source:
        source.run_client_command("import", records_path)
        source.run_client_command("backup", backup_path)
        cluster_id = json.loads(source.run_client_command("status", "--json"))["cluster_id"]
    old_cluster.run_client_command("set", "player:1", "coins", "5")

    restore = ["restore", backup_path, "--source-cluster", cluster_id]
    for arguments in ([*restore, "--overwrite"], [*restore, "--overwrite", "--dry-run"],
                      [*restore, "--prefix=player:"], [*restore, "--key=player:2"],
                      ["import", records_path], ["delete-prefix", "player:"]):
        result = subprocess.run(
            [BIN_DIRECTORY / "tandemkv", *arguments, "--config", old_cluster.config_path],
            env=old_cluster.environment, capture_output=True, text=True, timeout=120, check=False)
        assert result.returncode == 1 and "release 0.2.0" in result.stderr, result
        assert old_cluster.run_client_command("get", "player:1", "coins") == "5\n"

    # These need neither a scan nor a collection.
    old_cluster.run_client_command("import", records_path, "--prefix=player:1")
    old_cluster.run_client_command(*restore, "--key=player:1")
    assert old_cluster.run_client_command("get", "player:1", "coins") == "1\n"
