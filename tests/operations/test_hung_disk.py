"""Commands that read every replica end although the reads of one node never return."""

import signal
import subprocess
import time

import pytest
import tandemkv

from cluster_fixtures import BIN_DIRECTORY, run_cluster
from operations_support import read_logs, restart_with_disk_faults, wait_until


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


def test_comparison_waits_for_the_stalled_store_of_a_voter(tmp_path):
    stall_path = tmp_path / "stall"
    with run_cluster("--nodes=3", "--shards=1") as cluster:
        restart_with_disk_faults(cluster, 3, TANDEMKV_WRITE_STALL_PATH=str(stall_path))
        cluster.run_client_command("shard", "transfer", "0", "1")
        wait_until(lambda: subprocess.run(
            [BIN_DIRECTORY / "tandemkv", "status", "--config", cluster.config_path],
            stdout=subprocess.DEVNULL, check=False).returncode == 0)
        # These writes commit after the comparison's checkpoint, and before its marker.
        cluster.run_client_command("shard", "throttle", "0", "1")
        with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
            for index in range(100):
                client.open_session().execute_request(
                    tandemkv.Request("causal").set_field(f"key:{index}", "name", "x"))
            with subprocess.Popen([BIN_DIRECTORY / "tandemkv", "shard", "compare", "--config",
                                   cluster.config_path]) as comparison:
                wait_until(lambda: "append_markers" in read_logs(cluster))
                stall_path.touch()
                cluster.run_client_command("shard", "throttle", "0")
                time.sleep(8)
                stall_path.unlink()
        assert comparison.returncode == 0


def test_export_outlasts_a_pause_of_each_of_two_nodes():
    with run_cluster("--nodes=3", "--shards=2") as cluster:
        with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
            for index in range(100):
                client.open_session().execute_request(
                    tandemkv.Request().set_field(f"key:{index}", "save", "x" * 100_000))
        with subprocess.Popen([BIN_DIRECTORY / "tandemkv", "export", "--jobs=1", "--config",
                               cluster.config_path], stdout=subprocess.PIPE) as export:
            lines = [export.stdout.readline()]
            for node_id in (1, 2):
                cluster.signal_nodes(signal.SIGSTOP, node_id)
                time.sleep(2.1)  # The command's next read then first calls all nodes.
                lines += [export.stdout.readline() for _ in range(20)]
                cluster.signal_nodes(signal.SIGCONT, node_id)
            lines += export.stdout.readlines()
        assert (export.returncode, len(set(lines))) == (0, 100)
