"""A cluster of the previous release, built from the git history, is upgraded while it serves."""

import concurrent.futures
import contextlib
import json
import subprocess
import sys
import threading

import pytest
from account_check import check_account
from cluster_fixtures import BIN_DIRECTORY, SOURCE_DIRECTORY, run_cluster
from gateway_process import start_gateway
from load_process import LoadProcess, make_client_environment
from manual_cluster import prepare_cluster, wait_until
from previous_release import (NEW_PROGRAM, OLD_PROGRAM, RELEASE_DIRECTORY, create_old_cluster,
                              requires_history, restart_node, wait_for_version)
from resp_connection import RespConnection
from tandemkv import Client
from test_released_data import (FIRST_RELEASE, extract_archive, is_reported_as_duplicate,
                                start_without_minority)

pytestmark = requires_history


@pytest.fixture
def cluster():
    with create_old_cluster(shard_count=6) as cluster:
        yield cluster


def run_old_command(cluster, *arguments):
    return subprocess.run([OLD_PROGRAM, *arguments, "--config", cluster.config_path], check=True,
                          stdout=subprocess.PIPE, text=True, timeout=120).stdout


def run_gateway_load(port, stop_event):
    """Sends each keyed block twice. Returns the number of blocks."""
    count = 0
    with RespConnection(port) as connection:
        while not stop_event.is_set():
            count += 1
            for _ in range(2):
                assert connection.run_pipeline(
                    "MULTI", f"APPLY ID order:{count}", "INCR orders",
                    f"ZINCRBY ranking 1 player:{count % 4}", "EXEC")[-1][-2] == count
            assert connection.run_command("GET orders") == b"%d" % count
    return count


def test_upgrades_under_load_without_a_failed_request(cluster):
    environments = {
        "old": make_client_environment(RELEASE_DIRECTORY, RELEASE_DIRECTORY / "build"),
        "new": make_client_environment(SOURCE_DIRECTORY, BIN_DIRECTORY.parent)}
    with contextlib.ExitStack() as stack:
        loads = [stack.enter_context(LoadProcess(
            environment, cluster.config_path,
            [f"player:{name}:{index},bank:{name}:{index}" for index in range(4)],
            cluster.directory / f"{name}-rounds")) for name, environment in environments.items()]
        gateway = stack.enter_context(start_gateway(cluster, program=OLD_PROGRAM))
        stop_event = threading.Event()
        gateway_load = stack.enter_context(concurrent.futures.ThreadPoolExecutor()).submit(
            run_gateway_load, gateway.port, stop_event)
        stack.callback(stop_event.set)

        def check_cluster(expected_version, expected_outdated_nodes):
            wait_for_version(cluster, expected_version, expected_outdated_nodes)
            for load in loads:
                load.wait_for_rounds(20)
            cluster.run_client_command("shard", "compare")
            run_old_command(cluster, "backup", cluster.directory / "backup")
            (cluster.directory / "backup").unlink()
            cluster.run_client_command("backup", str(cluster.directory / "backup"))
            (cluster.directory / "backup").unlink()

        check_cluster(4, [1, 2, 3])
        restart_node(cluster, 1)
        check_cluster(4, [2, 3])
        restart_node(cluster, 1, deletes_data=True)
        check_cluster(4, [2, 3])  # The old nodes have rebuilt the new one.
        restart_node(cluster, 2)
        check_cluster(4, [3])
        restart_node(cluster, 3, OLD_PROGRAM, deletes_data=True)
        check_cluster(4, [3])  # The new nodes have rebuilt the old one.
        restart_node(cluster, 3)
        check_cluster(5, [])
        restart_node(cluster, 1)  # A restart with the entries of version 5.
        check_cluster(5, [])

        stop_event.set()
        assert gateway_load.result() > 0
        for load in loads:
            load.finish_load()
    with Client(cluster.config_path, default_timeout=30) as client:
        for account, rounds in (loads[0].count_rounds() | loads[1].count_rounds()).items():
            check_account(client.open_session(), account, rounds, rounds)


def test_upgrades_zone_by_zone_under_load_without_a_failed_request():
    with prepare_cluster(10, replica_count=5, shard_count=6) as cluster:
        zones = cluster.assign_zones(5)
        cluster.program = OLD_PROGRAM
        cluster.create_cluster(*range(1, 11))
        cluster.program = NEW_PROGRAM
        with LoadProcess(make_client_environment(RELEASE_DIRECTORY, RELEASE_DIRECTORY / "build"),
                         cluster.config_path,
                         [f"player:{index},bank:{index}" for index in range(6)],
                         cluster.directory / "rounds") as load:
            for zone, node_ids in zones.items():
                load.wait_for_rounds(10)
                wait_until(
                    lambda: cluster.try_command("node", "check-stop", "--zone", zone)[0] == 0)
                for node_id in node_ids:
                    cluster.processes[node_id].terminate()
                for node_id in node_ids:
                    cluster.processes.pop(node_id).wait(timeout=60)
                load.wait_for_rounds(10)
                cluster.spawn_nodes(*node_ids)
                cluster.wait_until_healthy()
            assert cluster.get_status()["cluster_version"] == 5
            # The old client follows moves of the new version.
            cluster.run_client_command("node", "drain", "1")
            load.wait_for_rounds(10)
            load.finish_load()
        with Client(cluster.config_path, default_timeout=30) as client:
            for account, rounds in load.count_rounds().items():
                check_account(client.open_session(), account, rounds, rounds)


def test_old_programs_cannot_join_or_lower_the_version(cluster):
    restart_node(cluster, 1)
    wait_for_version(cluster, 4, [2, 3])
    assert ("cluster version 4, until node 2-3 has been upgraded"
            in cluster.run_client_command("status"))
    restart_node(cluster, 2)
    restart_node(cluster, 3)
    wait_for_version(cluster, 5, [])

    restart_node(cluster, 3, OLD_PROGRAM, deletes_data=True)
    wait_until(lambda: "supports only version 4; upgrade that node"
               in (cluster.directory / "node-3.log").read_text())
    map_version = cluster.get_status()["map_version"]
    run_old_command(cluster, "config", "set", "lock_timeout=3s")
    status = json.loads(run_old_command(cluster, "status", "--json"))
    assert status["map_version"] > map_version and not status["nodes"][2]["is_up"]

    restart_node(cluster, 3)
    wait_for_version(cluster, 5, [])


def test_cluster_below_version_4_converts_keys_before_it_runs_a_keyed_request():
    old_environment = make_client_environment(RELEASE_DIRECTORY, RELEASE_DIRECTORY / "build")
    with prepare_cluster(name="released") as cluster:
        extract_archive(FIRST_RELEASE, cluster.directory)
        cluster.add_setting('checkpoint_interval = "3600s"')
        cluster.program = OLD_PROGRAM
        start_without_minority(cluster)  # Node 3 keeps the version at 3.
        wait_until(lambda: cluster.try_command("set", "k", "f", "v", "--idempotency-key=k")[0] == 0)
        # As after a run of 0.2.0: no shard is listed as unconverted, and no checkpoint has them.
        keys = subprocess.check_output([sys.executable, "-Bc", (
            "import sys, tandemkv; from make_killed_cluster import write_version_1_keys\n"
            "with tandemkv.Client(sys.argv[1], default_timeout=30) as client:\n"
            "    print(*write_version_1_keys(tandemkv, client.open_session(), 'unconverted'))"),
            cluster.config_path], env=old_environment, cwd=SOURCE_DIRECTORY / "tests/upgrade",
            text=True).split()
        cluster.program = NEW_PROGRAM
        for command in (["node", "check-stop", 1], ["get", "k", "f"]):
            assert "is below cluster version 4" in cluster.get_error(*command)

        cluster.kill_nodes(1, 2)
        cluster.spawn_nodes(1, 2)
        assert len(keys) == 3
        with Client(cluster.config_path, default_timeout=30) as client:
            for key in keys:
                wait_until(lambda: is_reported_as_duplicate(client, key))


def test_check_fails_while_a_drained_node_holds_the_version_back(cluster):
    cluster.declare_nodes(4)
    cluster.program = OLD_PROGRAM
    cluster.spawn_nodes(4)
    cluster.run_client_command("node", "add", "4")
    cluster.kill_nodes(4)
    cluster.run_client_command("node", "drain", "4")
    for node_id in (1, 2):
        restart_node(cluster, node_id)
        cluster.wait_until_healthy()
    restart_node(cluster, 3)

    def is_only_version_outdated():
        status = cluster.get_status()
        return status["outdated_nodes"] == [4] and not any(
            shard["problem"] for shard in [*status["shards"], status["metadata_shard"]])

    wait_until(is_only_version_outdated)
    assert "until node 4 has been upgraded or removed" in cluster.get_error("status", "--check")
    cluster.run_client_command("node", "remove", "4")
    wait_for_version(cluster, 5, [])


def test_local_start_upgrades_one_of_two_sole_replica_nodes():
    with run_cluster("--nodes", "2", program=OLD_PROGRAM) as cluster:
        cluster.program = NEW_PROGRAM
        cluster.restart_node(1)
        assert "0.4.0 (node 2), 0.5.0 (node 1)" in cluster.run_client_command("status")
