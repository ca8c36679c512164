"""`config set` succeeds only if no shard can commit a write under the old settings."""

import json
import signal
import subprocess

import pytest

from cluster_fixtures import run_cluster
from operations_support import restart_with_disk_faults, wait_until


@pytest.mark.parametrize("fault", ["crash", "disk_stall"])
def test_fails_until_the_replica_of_each_shard_has_stored_the_change(tmp_path, fault):
    def try_change():
        try:
            return cluster.run_client_command("config", "set", 'strong_only_fields=["coins"]')
        except subprocess.CalledProcessError as error:
            return error.stderr

    with run_cluster("--nodes=2", "--shards=2", "--set=replica_count=1") as cluster:
        status = json.loads(cluster.run_client_command("status", "--json"))
        node_id = 3 - status["metadata_shard"]["leader"]
        restart_with_disk_faults(cluster, node_id,
                                 TANDEMKV_WRITE_STALL_PATH=str(tmp_path / "stall"))
        if fault == "crash":
            cluster.signal_nodes(signal.SIGKILL, node_id)
        else:
            (tmp_path / "stall").touch()
        assert f"node {node_id} has not stored it" in try_change()

        (tmp_path / "stall").unlink(missing_ok=True)
        cluster.start_nodes()
        wait_until(lambda: try_change() == "")
