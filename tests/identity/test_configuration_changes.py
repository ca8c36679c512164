"""The edits of the configuration that docs/operations.md permits."""

import subprocess

import pytest
from manual_cluster import prepare_cluster, wait_until
from test_upgrade import extract_archive


def edit_config(cluster, old_text, new_text):
    text = cluster.config_path.read_text()
    assert old_text in text
    cluster.config_path.write_text(text.replace(old_text, new_text))


def get_address(cluster, node_id, host="127.0.0.1"):
    return f"{host}:{cluster.base_port + node_id - 1}"


def restart_nodes(cluster):
    node_ids = list(cluster.processes)
    cluster.kill_nodes(*node_ids)
    cluster.spawn_nodes(*node_ids)


def test_founder_without_host_moves_to_another_machine():
    with prepare_cluster(founder_count=5, shard_count=6) as cluster:
        # Unlike nodes at loopback addresses, those at this name share a machine.
        for node_id in (1, 2):
            edit_config(cluster, get_address(cluster, node_id),
                        get_address(cluster, node_id, "LOCALHOST"))
        cluster.create_cluster(1, 2, 3, 4, 5)
        cluster.run_client_command("set", "item", "owner", "ada")

        edit_config(cluster, get_address(cluster, 2, "LOCALHOST"), get_address(cluster, 2))
        restart_nodes(cluster)
        cluster.wait_until_healthy()

        cluster.wipe_nodes(3)
        cluster.spawn_nodes(3)
        cluster.wait_until_healthy()
        cluster.declare_nodes(6)
        cluster.spawn_nodes(6)
        cluster.run_client_command("node", "replace", "2", "6")
        cluster.kill_nodes(2)
        restart_nodes(cluster)
        cluster.wait_until_healthy()
        assert cluster.run_client_command("get", "item", "owner") == "ada\n"


def test_founders_move_before_their_upgrade():
    with prepare_cluster(name="released") as cluster:
        extract_archive(cluster.directory, "0.2.0")
        for node_id in (1, 2):
            edit_config(cluster, get_address(cluster, node_id),
                        get_address(cluster, node_id, "LOCALHOST"))
        cluster.spawn_nodes(1, 2, 3)
        cluster.wait_until_healthy()


def test_new_node_takes_an_address_that_others_have_vacated():
    with prepare_cluster() as cluster:
        cluster.create_cluster(1, 2, 3)
        edit_config(cluster, get_address(cluster, 3), get_address(cluster, 5))
        edit_config(cluster, get_address(cluster, 2), get_address(cluster, 3))
        restart_nodes(cluster)
        cluster.wait_until_healthy()
        assert [node["address"] for node in cluster.get_status()["nodes"]] == [
            get_address(cluster, index) for index in (1, 3, 5)]

        cluster.declare_nodes(4)
        edit_config(cluster, get_address(cluster, 4), get_address(cluster, 2))
        cluster.spawn_nodes(4)
        cluster.run_client_command("node", "add", "4")
        cluster.wait_until_healthy()


def test_only_nodes_without_a_cluster_accept_other_founders():
    with prepare_cluster(founder_count=5, shard_count=6) as cluster:
        first_text = cluster.config_path.read_text()
        cluster.spawn_nodes(1, 2, 3, 4)
        wait_until(lambda: "node 5" in cluster.get_error("cluster", "create", "--wait-seconds=1"))
        cluster.config_path.write_text(first_text[:first_text.rindex("[[nodes]]")])
        cluster.kill_nodes(1, 2, 3, 4)
        cluster.create_cluster(1, 2, 3, 4)
        restart_nodes(cluster)
        cluster.wait_until_healthy()
        wait_until(
            lambda: sum(node["replica_count"] for node in cluster.get_status()["nodes"]) == 18)

        cluster.kill_nodes(1)
        cluster.config_path.write_text(first_text)
        assert "founding nodes" in cluster.get_error(
            "server", "--node-id=1", "--data-directory", cluster.get_data_directory(1))


def test_finished_node_commands_can_be_repeated():
    with prepare_cluster(founder_count=4) as cluster:
        cluster.create_cluster(1, 2, 3, 4)
        cluster.declare_nodes(5)
        cluster.spawn_nodes(5)
        for arguments in (("replace", "1", "5"), ("remove", "2")):
            for _ in range(2):
                assert "Removed" in cluster.run_client_command("node", *arguments)
        assert "not in the cluster map" in cluster.get_error("node", "remove", "9")


def test_removed_id_cannot_be_added_again():
    with prepare_cluster(founder_count=4) as cluster:
        cluster.create_cluster(1, 2, 3, 4)
        cluster.declare_nodes(5)
        cluster.spawn_nodes(5)
        cluster.run_client_command("node", "add", "5")
        for node_id in ("5", "4"):
            cluster.run_client_command("node", "remove", node_id)
            for arguments in (("add",), ("replace", 1)):
                assert f"node {node_id} was removed" in cluster.get_error(
                    "node", *arguments, node_id)
        assert [node["id"] for node in cluster.get_status()["nodes"]] == [1, 2, 3]


def test_tick_interval_must_be_below_failure_timeout():
    with prepare_cluster(1, 1) as cluster:
        cluster.create_cluster(1)
        assert "must exceed tick_interval" in cluster.get_error(
            "config", "set", "tick_interval=450ms")


def test_addition_of_a_drained_node_names_the_remedy():
    with prepare_cluster(founder_count=4) as cluster:
        cluster.create_cluster(1, 2, 3, 4)
        cluster.run_client_command("node", "drain", "4")
        assert "node undrain 4" in cluster.get_error("node", "add", "4")
        assert "node undrain 4" in cluster.get_error("node", "replace", "1", "4")


def test_configure_refuses_overlapping_ports(tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 zone-a 5\n")
    arguments = ("configure", "--hosts", tmp_path / "hosts", "--output", tmp_path / "cluster.toml")
    with prepare_cluster() as cluster:
        for port in (7396, 7404):
            with pytest.raises(subprocess.CalledProcessError):
                cluster.run_tandemkv(*arguments, f"--metrics-base-port={port}")
        cluster.run_tandemkv(*arguments, "--metrics-base-port=7405")
