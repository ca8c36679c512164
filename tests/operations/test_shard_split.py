"""`tandemkv shard split` on real nodes."""

import ctypes
import random
import signal

import pytest
import tandemkv
from account_check import check_account
from cluster_fixtures import BIN_DIRECTORY, SOURCE_DIRECTORY
from load_process import LoadProcess, make_client_environment
from manual_cluster import prepare_cluster, wait_until


@pytest.fixture
def cluster():
    with prepare_cluster(shard_count=2) as cluster:
        cluster.create_cluster(1, 2, 3)
        yield cluster


def start_load(cluster, accounts):
    return LoadProcess(make_client_environment(SOURCE_DIRECTORY, BIN_DIRECTORY.parent),
                       cluster.config_path, accounts, cluster.directory / "rounds")


def check_accounts(cluster, load):
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        for account, rounds in load.count_rounds().items():
            check_account(client.open_session(), account, rounds, rounds)


def hash_key(key):
    hash_bytes = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_bytes.restype = ctypes.c_uint64
    return hash_bytes(key.encode(), ctypes.c_size_t(len(key))) >> 32


def list_ranges(cluster):
    return sorted((shard["first_hash"], shard["last_hash"])
                  for shard in cluster.get_status()["shards"])


def test_grows_and_spreads_under_load_after_an_interruption():
    with prepare_cluster(5, shard_count=2) as cluster:
        cluster.add_setting('leader_return_delay = "500ms"')
        # A purge waits for these two.
        cluster.add_setting('client_expiry = "3s"\ncheckpoint_interval = "1s"')
        cluster.create_cluster(1, 2, 3, 4, 5)
        with start_load(cluster, [f"player:{index},bank:{index}" for index in range(8)]) as load:
            load.wait_for_rounds(5)
            command = cluster.start_command("shard", "split", "--to", 8)
            assert "The cluster has 3 shards" in command.stdout.readline()
            command.send_signal(signal.SIGINT)
            command.communicate()
            assert "The cluster has 8 shards, and no replica is moving" in (
                cluster.run_client_command("shard", "split", "--to", "8"))
            load.wait_for_rounds(5)
            load.finish_load()

        assert list_ranges(cluster) == [(index << 29, (index + 1 << 29) - 1) for index in range(8)]
        for name, counts in (("replica_count", range(4, 7)), ("leader_count", range(1, 3))):
            wait_until(lambda: all(node[name] in counts for node in cluster.get_status()["nodes"]))
        cluster.kill_nodes(1, 2, 3, 4, 5)
        cluster.spawn_nodes(1, 2, 3, 4, 5)
        cluster.wait_until_healthy()
        check_accounts(cluster, load)
        assert cluster.run_client_command("shard", "compare").count("\n") == 8
        assert "Purged 5 nodes" in cluster.run_client_command("purge")
        assert "none can merge" in cluster.get_error("shard", "split", "--to", 4)


def test_splits_between_the_busy_keys(cluster):
    keys = sorted((key for index in range(2000) if hash_key(key := f"player:{index}") < 1 << 28),
                  key=hash_key)
    busy_keys = [keys[0], keys[-1]]
    with tandemkv.Client(cluster.config_path, default_timeout=20) as client:
        session = client.open_session()
        command = cluster.start_command("shard", "split", 0)
        while command.poll() is None:
            session.execute_request(
                tandemkv.Request("causal").get_field(random.choice(busy_keys), "coins"))

    assert command.returncode == 0, command.stdout.read()
    assert hash_key(keys[0]) < list_ranges(cluster)[1][0] <= hash_key(keys[-1])


def test_names_the_obstacle_and_cancels_at_the_timeout(cluster):
    cluster.kill_nodes(3)
    wait_until(lambda: cluster.get_status()["metadata_shard"]["is_available"])
    error = cluster.get_error("shard", "split", 1, "--at", 3 << 30, "--timeout", 3)
    assert "was cancelled" in error and "replica on node 3 is not healthy" in error

    command = cluster.start_command("shard", "split", 1, "--at", 3 << 30)
    wait_until(lambda: "node 3 is not healthy" in cluster.run_client_command("status"))
    assert "Cancelled" in cluster.run_client_command("shard", "split", "--cancel")
    assert "was cancelled" in command.communicate(timeout=60)[0]
    assert len(list_ranges(cluster)) == 2

    cluster.spawn_nodes(3)
    for _ in range(2):
        assert f"Split shard 1 at hash {3 << 30} into shard 3" in cluster.run_client_command(
            "shard", "split", "1", "--at", str(3 << 30))
    cluster.run_client_command("shard", "transfer", "3", "3")


def test_replacement_of_a_dead_node_cancels_a_split_and_waits_for_the_move():
    with prepare_cluster(shard_count=1) as cluster:
        cluster.create_cluster(1, 2, 3)
        cluster.declare_nodes(4, 5, 6)
        cluster.spawn_nodes(4, 5, 6)
        cluster.run_client_command("node", "add", "4", "5")
        cluster.wait_until_healthy()
        status = cluster.get_status()
        # A move of the metadata shard would outlast the cancellation.
        dead_node_id = min(
            set(status["shards"][0]["voters"]) - set(status["metadata_shard"]["voters"]))
        cluster.kill_nodes(dead_node_id)
        command = cluster.start_command("shard", "split", "--to", 2)
        wait_until(lambda: f"node {dead_node_id} is not healthy"
                   in cluster.run_client_command("status"))

        cluster.run_client_command("node", "replace", str(dead_node_id), "6")

        assert dead_node_id not in [node["id"] for node in cluster.get_status()["nodes"]]
        command.kill()
        command.communicate()


def test_added_and_wiped_nodes_get_children(cluster):
    with start_load(cluster, [f"player:{index},bank:{index}" for index in range(4)]) as load:
        load.wait_for_rounds(5)
        cluster.run_client_command("shard", "split", "--to", "5")
        load.finish_load()
    cluster.declare_nodes(4)
    cluster.spawn_nodes(4)
    cluster.run_client_command("node", "replace", "1", "4")
    cluster.kill_nodes(1)
    cluster.wipe_nodes(2)
    cluster.spawn_nodes(2)
    cluster.wait_until_healthy()
    cluster.kill_nodes(3)
    check_accounts(cluster, load)


@pytest.mark.parametrize("arguments, expected_error", [
    ([], "expected SHARD, --to or --cancel"), ([2], "no data shard"), ([3], "no data shard"),
    ([0, "--at", 0], "on each side"), ([0, "--at", 3 << 30], "has the hashes 0 to 2147483647")])
def test_refuses_bad_arguments(cluster, arguments, expected_error):
    assert expected_error in cluster.get_error("shard", "split", *arguments)
    assert len(list_ranges(cluster)) == 2
