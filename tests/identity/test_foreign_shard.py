"""N4, N7: all replicas of the only shard run on disks of another cluster with the same file."""

import shutil
import subprocess

import pytest
from manual_cluster import prepare_cluster, wait_until
from tandemkv import Client, InvalidArgumentError

NODE_IDS = range(1, 8)
SHARD_NODE_IDS = (1, 2, 3)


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
        cluster.clear_markers()
        for node_id in SHARD_NODE_IDS:
            shutil.rmtree(cluster.get_data_directory(node_id))
            foreign_volumes[node_id].rename(cluster.get_data_directory(node_id))
        yield cluster


def start_foreign_leader(cluster):
    cluster.spawn_nodes(*SHARD_NODE_IDS)
    wait_until(lambda: any("leads shard 0" in (cluster.directory / f"node-{index}.log").read_text()
                           for index in SHARD_NODE_IDS))


def expect_no_read(cluster, locator, cause):
    with pytest.raises(subprocess.CalledProcessError) as error:
        cluster.run_tandemkv("get", "player", "coins", "--timeout-ms=1000", "--config", locator)
    assert cause in error.value.stderr


def test_client_with_the_id_refuses_foreign_nodes(cluster):
    config_text = cluster.config_path.read_text()
    cluster.remove_cluster_id()
    start_foreign_leader(cluster)
    cluster.config_path.write_text(config_text)

    expect_no_read(cluster, cluster.config_path, "belongs to cluster")
    assert "belongs to cluster" in cluster.get_error("status")
    assert "cluster_id" in cluster.get_error("cluster", "create")


def test_foreign_nodes_with_the_id_refuse_client_with_addresses(cluster):
    start_foreign_leader(cluster)
    cluster.remove_cluster_id()

    expect_no_read(cluster, f"127.0.0.1:{cluster.base_port}", "belongs to another cluster")
    assert "expects cluster" in cluster.get_status()["nodes"][0]["identity_problem"]


def test_file_without_the_id_serves_only_commands_that_describe_the_cluster(cluster):
    cluster.remove_cluster_id()
    start_foreign_leader(cluster)

    with pytest.raises(InvalidArgumentError, match="no cluster_id.*tandemkv cluster create"):
        Client(cluster.config_path)
    for command in ("get player coins", "scan", "subscribe player", "changes", "gateway --port=0",
                    f"backup {cluster.directory}/backup", f"export {cluster.directory}/export",
                    "shard vouch --all --disk-is-current", "node drain 1",
                    "config set lock_timeout=1s"):
        assert "has no cluster_id" in cluster.get_error(*command.split()), command
    for command in ("status", "config get", "config diff"):
        cluster.run_client_command(*command.split())


def test_addresses_and_any_ask_for_the_cluster_that_answers(cluster):
    cluster.remove_cluster_id()
    cluster.config_path.write_text('cluster_id = "any"\n' + cluster.config_path.read_text())
    start_foreign_leader(cluster)

    for locator in (cluster.config_path, f"127.0.0.1:{cluster.base_port}"):
        assert cluster.run_tandemkv(
            "get", "player", "coins", "--timeout-ms=60000", "--config", locator) == "foreign\n"


@pytest.mark.parametrize("id_line, cause", [(None, "expects cluster"), ("", "has no cluster_id"),
                                            ('cluster_id = "any"\n', "has no cluster_id")])
def test_empty_node_waits_for_its_own_cluster(cluster, id_line, cause):
    config_text = cluster.config_path.read_text()
    cluster.remove_cluster_id()
    text_without_id = cluster.config_path.read_text()
    start_foreign_leader(cluster)
    cluster.config_path.write_text(config_text if id_line is None else id_line + text_without_id)
    shutil.rmtree(cluster.get_data_directory(7))
    cluster.spawn_nodes(7)
    log_path = cluster.directory / "node-7.log"
    wait_until(lambda: "now belongs" in log_path.read_text()
               or log_path.read_text().count(f"node 7 {cause}") == len(SHARD_NODE_IDS))
    cluster.config_path.write_text(text_without_id)
    assert f"node 7 {cause}" in cluster.get_status()["nodes"][6]["error"]
    assert "now belongs" not in log_path.read_text()

    cluster.kill_nodes(*SHARD_NODE_IDS)
    cluster.config_path.write_text(config_text)
    cluster.spawn_nodes(4)
    if id_line is not None:
        cluster.kill_nodes(7)
        cluster.spawn_nodes(7)
    wait_until(lambda: "now belongs" in log_path.read_text())
