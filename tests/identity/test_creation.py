"""Only `cluster create` creates a cluster, and only on nodes that are all empty."""

import re
import shutil
import signal
import time

import pytest
from cluster_fixtures import run_cluster
from manual_cluster import prepare_cluster, wait_until
from tandemkv import Client, Request

KEYS = [f"player:{index}" for index in range(100)]


def test_empty_nodes_name_the_command_and_serve_nothing():
    with prepare_cluster() as cluster:
        cluster.spawn_nodes(1, 2)
        assert "node 3" in cluster.get_error("cluster", "create", "--wait-seconds=1")
        cluster.spawn_nodes(3)

        assert "cluster create" in cluster.get_error("set", "a", "b", "c", "--timeout-ms=2000")
        assert "cluster create" in cluster.get_error("status")


def test_concurrent_and_repeated_commands_create_one_cluster():
    with prepare_cluster() as cluster:
        commands = [cluster.start_command("cluster", "create", "--wait-seconds=60")
                    for _ in range(4)]
        cluster.spawn_nodes(1, 2, 3)
        outputs = [command.communicate()[0] for command in commands]
        cluster_id = cluster.get_status()["cluster_id"]
        assert all(command.returncode == 0 for command in commands), outputs
        assert all(cluster_id in output for output in outputs)
        assert sum(output.startswith("Created") for output in outputs) == 1

        cluster.wait_until_healthy()
        cluster.run_client_command("set", "a", "b", "c")
        cluster.wipe_nodes(1)
        cluster.spawn_nodes(1)
        assert f"already belong to cluster {cluster_id}" in cluster.run_client_command(
            "cluster", "create")
        cluster.wait_until_healthy()
        assert cluster.run_client_command("get", "a", "b") == "c\n"


@pytest.mark.parametrize("delay_seconds", [0.005, 0.01, 0.02, 0.04])
def test_repeat_completes_a_creation_that_a_power_loss_interrupted(delay_seconds):
    with prepare_cluster() as cluster:
        cluster.spawn_nodes(1, 2, 3)
        with cluster.start_command("cluster", "create") as command:
            time.sleep(delay_seconds)
            command.kill()
        cluster.kill_nodes(1, 2, 3)
        cluster.clear_markers()
        cluster.spawn_nodes(1, 2, 3)

        cluster.run_client_command("cluster", "create")
        cluster.wait_until_healthy()


def test_replacement_updates_the_id_in_the_file_and_on_added_nodes():
    with prepare_cluster() as cluster:
        cluster.declare_nodes(4)
        first_text = cluster.config_path.read_text()
        cluster.config_path.chmod(0o640)
        for _ in range(2):
            cluster.create_cluster(1, 2, 3, 4)
            assert cluster.config_path.read_text() == (
                f'cluster_id = "{cluster.get_status()["cluster_id"]}"\n{first_text}')
            assert cluster.config_path.stat().st_mode & 0o777 == 0o640
            cluster.wipe_nodes(1, 2, 3, 4)


def test_id_is_written_once_all_nodes_but_removed_founders_answer():
    with prepare_cluster() as cluster:
        cluster.declare_nodes(4)
        cluster.create_cluster(1, 2, 3, 4)
        cluster.run_client_command("node", "replace", "3", "4")
        cluster.kill_nodes(3)
        cluster.remove_cluster_id()
        complete_text = cluster.config_path.read_text()
        cluster.declare_nodes(5)
        with cluster.start_command("cluster", "create") as command:
            assert "not written, since node 5 does not" in "".join(
                filter(None, command.communicate()))
        assert "cluster_id" not in cluster.config_path.read_text()

        cluster.config_path.write_text(complete_text)
        assert "Wrote cluster_id" in cluster.run_client_command("cluster", "create")
        assert cluster.get_status()["cluster_id"] in cluster.config_path.read_text()


@pytest.mark.parametrize("founder_count, replica_count", [(3, 3), (4, 1)])
def test_id_is_not_written_while_a_founder_of_another_cluster_is_silent(founder_count,
                                                                        replica_count):
    # With replica_count 1, the added founder has no replica, so the placement is the same.
    with prepare_cluster(founder_count, replica_count, shard_count=1) as cluster:
        cluster.create_cluster(*range(1, founder_count + 1))
        cluster.remove_cluster_id()
        cluster.declare_nodes(founder_count + 1, is_founder=True)

        output = cluster.try_command("cluster", "create")[1]
        assert f"not written, since node {founder_count + 1} does not" in output
        assert "cluster_id" not in cluster.config_path.read_text()


def test_interrupted_replacement_can_be_repeated():
    with prepare_cluster(1, 1) as cluster:
        cluster.create_cluster(1)
        cluster.wipe_nodes(1)
        cluster.spawn_nodes(1)
        with cluster.start_command("cluster", "create", "--wait-seconds=60") as command:
            while "now belongs" not in (cluster.directory / "node-1.log").read_text():
                assert command.poll() in (None, 0)
            command.kill()

        assert "already belong" in cluster.run_client_command("cluster", "create")
        assert cluster.get_status()["cluster_id"] in cluster.config_path.read_text()


def test_local_cluster_replaces_the_old_id_in_its_file():
    with run_cluster("--nodes=1", "--shards=1") as cluster:
        assert "cluster_id" in cluster.config_path.read_text()
        cluster.run_tandemkv("cluster", "stop", "--data-directory", cluster.directory)
        shutil.rmtree(cluster.directory / "node-1" / "data")
        cluster.run_tandemkv("cluster", "start", "--data-directory", cluster.directory,
                             "--set=settings.lock_timeout=1s")
        cluster.run_client_command("set", "a", "b", "c")


def test_local_cluster_adds_the_id_to_the_file_of_an_earlier_release():
    with run_cluster("--nodes=3", "--shards=1") as cluster:
        cluster.run_client_command("set", "a", "b", "c")
        cluster.run_tandemkv("cluster", "stop", "--data-directory", cluster.directory)
        id_line = re.search('cluster_id = ".*"\n', cluster.config_path.read_text())[0]
        cluster.config_path.write_text(cluster.config_path.read_text().replace(id_line, ""))
        shutil.rmtree(cluster.directory / "node-1" / "data")
        cluster.start_nodes()

        assert id_line in cluster.config_path.read_text()
        assert cluster.run_client_command("get", "a", "b") == "c\n"
        wait_until(lambda: "healthy" in cluster.run_client_command("status"))


def test_command_refuses_a_file_with_other_founders():
    with prepare_cluster(replica_count=1) as cluster:
        cluster.spawn_nodes(1, 2, 3)
        cluster.config_path.write_text(
            cluster.config_path.read_text().replace("founder = true", "founder = false", 1))

        assert "founding nodes" in cluster.get_error("cluster", "create")


def test_replaced_founders_never_serve():
    with prepare_cluster() as cluster:
        cluster.create_cluster(1, 2, 3)
        cluster.run_client_command("set", "item", "owner", "ada")
        cluster.declare_nodes(4, 5, 6)
        cluster.spawn_nodes(4, 5, 6)
        for node_id in (1, 2, 3):
            cluster.run_client_command("node", "replace", str(node_id), str(node_id + 3))
        cluster.wipe_nodes(1, 2, 3)
        cluster.kill_nodes(4, 5, 6)
        cluster.spawn_nodes(1, 2, 3)

        assert "node 4" in cluster.get_error("cluster", "create", "--wait-seconds=1")
        assert "unavailable" in cluster.get_error("get", "item", "owner", "--timeout-ms=2000")
        cluster.spawn_nodes(4, 5, 6)
        cluster.wait_until_healthy()
        assert cluster.run_client_command("get", "item", "owner") == "ada\n"


def test_wiped_sole_replica_takes_no_shard_while_its_peer_is_silent():
    with prepare_cluster(replica_count=1, shard_count=12) as cluster:
        cluster.create_cluster(1, 2, 3)
        with Client(cluster.config_path, default_timeout=30) as client:
            session = client.open_session()
            for key in KEYS:
                session.execute_request(Request().set_field(key, "name", key))
            cluster.run_client_command("node", "drain", "3")
            cluster.wipe_nodes(3)
            silent_node = cluster.processes[3 - cluster.get_status()["metadata_shard"]["leader"]]
            silent_node.send_signal(signal.SIGSTOP)
            cluster.spawn_nodes(3)
            cluster.run_client_command("node", "undrain", "3", "--no-wait")
            time.sleep(3)
            assert cluster.get_status()["moves"]
            silent_node.send_signal(signal.SIGCONT)
            wait_until(lambda: not cluster.get_status()["moves"])

            for key in KEYS:
                reply = session.execute_request(Request().get_field(key, "name"))
                assert reply.results[0].value == key.encode()
