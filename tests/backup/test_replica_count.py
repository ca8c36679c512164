"""The operator's configuration file cannot weaken the verification of a backup."""

import re
import subprocess

import pytest

from cluster_fixtures import run_cluster


def test_backup_refuses_a_configuration_with_one_replica_of_three(tmp_path):
    with run_cluster("--nodes=3", "--shards=1") as cluster:
        text, match_count = re.subn(r"replica_count = 3", "replica_count = 1",
                                    cluster.config_path.read_text())
        assert match_count == 1
        cluster.config_path.write_text(text)

        with pytest.raises(subprocess.CalledProcessError) as error:
            cluster.run_client_command("backup", tmp_path / "backup")
        assert "replica_count = 1, but the cluster has 3 replicas" in error.value.stderr
        assert not (tmp_path / "backup").exists()
