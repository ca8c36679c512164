"""N4: all three replicas of the only shard run on disks of another cluster with the same file."""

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
        cluster.clear_markers()
        for node_id in SHARD_NODE_IDS:
            shutil.rmtree(cluster.get_data_directory(node_id))
            foreign_volumes[node_id].rename(cluster.get_data_directory(node_id))
        yield cluster


def read_from_foreign_leader(cluster):
    cluster.spawn_nodes(*SHARD_NODE_IDS)
    wait_until(lambda: any("leads shard 0" in (cluster.directory / f"node-{index}.log").read_text()
                           for index in SHARD_NODE_IDS))
    for _ in range(5):
        if "foreign\n" in cluster.try_command("get", "player", "coins", "--timeout-ms=1000")[1]:
            raise ForeignValueError


def test_foreign_nodes_ask_the_others_before_they_serve(cluster):
    cluster.spawn_nodes(*NODE_IDS[len(SHARD_NODE_IDS):])
    read_from_foreign_leader(cluster)


@pytest.mark.xfail(raises=ForeignValueError,
                   reason="They look like the right nodes while the others are down")
def test_foreign_nodes_serve_no_new_client_while_the_others_are_down(cluster):
    read_from_foreign_leader(cluster)
