"""N4, N7: all replicas of the only shard run on disks of another cluster with the same file."""

import shutil

import pytest
from manual_cluster import prepare_cluster, wait_until

NODE_IDS = range(1, 8)
SHARD_NODE_IDS = (1, 2, 3)


class ForeignValueError(AssertionError):
    pass


@pytest.fixture
def cluster():
    with prepare_cluster(len(NODE_IDS), shard_count=1) as cluster:
        cluster.create_cluster(*NODE_IDS)
        cluster.run_client_command("set", "player", "coins", "foreign")
        foreign_volumes = {node_id: cluster.detach_volume(node_id) for node_id in NODE_IDS}
        cluster.clear_markers()
        cluster.create_cluster(*NODE_IDS)
        cluster.run_client_command("set", "player", "coins", "right")
        cluster.kill_nodes(*NODE_IDS)
        for node_id in SHARD_NODE_IDS:
            shutil.rmtree(cluster.get_data_directory(node_id))
            foreign_volumes[node_id].rename(cluster.get_data_directory(node_id))
        yield cluster


def start_foreign_leader(cluster):
    cluster.spawn_nodes(*SHARD_NODE_IDS)
    wait_until(lambda: any("leads shard 0" in (cluster.directory / f"node-{index}.log").read_text()
                           for index in SHARD_NODE_IDS))


def read_value(cluster):
    for _ in range(5):
        if "foreign\n" in cluster.try_command("get", "player", "coins", "--timeout-ms=1000")[1]:
            raise ForeignValueError


def test_foreign_nodes_ask_the_others_before_they_serve(cluster):
    cluster.clear_markers()
    cluster.remove_cluster_id()
    cluster.spawn_nodes(*NODE_IDS[len(SHARD_NODE_IDS):])
    start_foreign_leader(cluster)
    read_value(cluster)


@pytest.mark.parametrize("id_holder", [
    "client", "nodes", "runtime_directories",
    pytest.param(None, marks=pytest.mark.xfail(
        raises=ForeignValueError, reason="Nothing that is up has seen the right cluster"))])
def test_foreign_nodes_serve_no_new_client_while_the_others_are_down(cluster, id_holder):
    config_text = cluster.config_path.read_text()
    if id_holder != "runtime_directories":
        cluster.clear_markers()
    if id_holder != "nodes":
        cluster.remove_cluster_id()
    start_foreign_leader(cluster)
    cluster.remove_cluster_id()
    if id_holder == "client":
        cluster.config_path.write_text(config_text)
        assert "belongs to cluster" in cluster.get_error("status")
        assert "cluster_id" in cluster.get_error("cluster", "create")
    elif id_holder:
        assert "expects cluster" in cluster.get_status()["nodes"][0]["identity_problem"]
    read_value(cluster)


def test_deletion_of_the_markers_permits_a_return_to_the_old_disks(cluster):
    for path in cluster.runtime_directory.glob("*.marker"):
        path.unlink()
    cluster.remove_cluster_id()
    start_foreign_leader(cluster)
    assert cluster.run_client_command("get", "player", "coins", "--timeout-ms=60000") == "foreign\n"


@pytest.mark.parametrize("id_holder", ["configuration", "runtime_directory"])
def test_empty_node_waits_for_its_own_cluster(cluster, id_holder):
    config_text = cluster.config_path.read_text()
    cluster.remove_cluster_id()
    if id_holder == "configuration":
        cluster.clear_markers()
    start_foreign_leader(cluster)
    if id_holder == "configuration":
        cluster.config_path.write_text(config_text)
    shutil.rmtree(cluster.get_data_directory(7))
    cluster.spawn_nodes(7)
    log_path = cluster.directory / "node-7.log"
    wait_until(lambda: "now belongs" in log_path.read_text()
               or log_path.read_text().count("node 7 expects cluster") == len(SHARD_NODE_IDS))
    assert "now belongs" not in log_path.read_text()

    cluster.kill_nodes(*SHARD_NODE_IDS)
    cluster.spawn_nodes(4, 5, 6)
    wait_until(lambda: "now belongs" in log_path.read_text())
