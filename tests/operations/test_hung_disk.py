"""Commands that read every replica end although the reads of one node never return."""

import subprocess

import pytest
import tandemkv

from cluster_fixtures import run_cluster
from operations_support import restart_with_disk_faults


def test_backup_and_comparison_end_while_reads_of_one_node_hang(tmp_path):
    stall_path = tmp_path / "stall"
    with run_cluster("--nodes=3", "--shards=4") as cluster:
        restart_with_disk_faults(cluster, 1, TANDEMKV_READ_STALL_PATH=str(stall_path))
        with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
            session = client.open_session()
            for index in range(100):
                session.execute_request(tandemkv.Request().set_field(f"key:{index}", "name", "x"))
        stall_path.touch()

        assert "100 records" in cluster.run_client_command("backup", tmp_path / "backup")
        with pytest.raises(subprocess.CalledProcessError):
            cluster.run_client_command("shard", "compare")
