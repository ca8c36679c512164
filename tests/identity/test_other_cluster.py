"""Disks, clients, session tokens and backups of another cluster with the same configuration."""

import urllib.error
import urllib.request

import pytest
from cluster_fixtures import reserve_ports
from gateway_process import start_gateway
from manual_cluster import prepare_cluster, wait_until
from resp_connection import RespConnection
from tandemkv import Client, IndeterminateError, InvalidArgumentError, Request

KEYS = [f"player:{index}" for index in range(100)]


def write_keys(cluster, value):
    with Client(cluster.config_path, default_timeout=30) as client:
        session = client.open_session()
        for key in KEYS:
            session.execute_request(Request().set_field(key, "state", value))


def test_old_volume_of_a_recreated_cluster_is_refused():
    with prepare_cluster() as cluster:
        cluster.create_cluster(1, 2, 3)
        old_id = cluster.get_status()["cluster_id"]
        for _ in range(3):  # Raises the terms.
            cluster.kill_nodes(1, 2, 3)
            cluster.spawn_nodes(1, 2, 3)
            write_keys(cluster, "old")
        cluster.run_client_command("backup", cluster.directory / "backup")
        old_volume = cluster.detach_volume(1)
        cluster.wipe_nodes(2, 3)
        cluster.create_cluster(1, 2, 3)
        cluster.run_client_command("restore", cluster.directory / "backup")
        write_keys(cluster, "new")
        cluster.kill_nodes(2, 3)
        new_volume = cluster.detach_volume(1)
        old_volume.rename(cluster.get_data_directory(1))
        cluster.clear_markers()
        cluster.spawn_nodes(1, 2, 3)

        status = cluster.get_status()
        assert not status["is_healthy"]
        assert (f"belongs to cluster {old_id}, not to cluster {status['cluster_id']}"
                in status["nodes"][0]["error"])
        assert "unavailable" in cluster.get_error("get", KEYS[0], "state", "--timeout-ms=2000")
        cluster.wipe_nodes(1)
        new_volume.rename(cluster.get_data_directory(1))
        cluster.spawn_nodes(1)
        with Client(cluster.config_path, default_timeout=30) as client:
            for key in KEYS:
                reply = client.open_session().execute_request(Request().get_field(key, "state"))
                assert reply.results[0].value == b"new"


def test_old_volumes_capture_no_wiped_node_without_the_id():
    with prepare_cluster() as cluster:
        cluster.create_cluster(1, 2, 3)
        old_id = cluster.get_status()["cluster_id"]
        cluster.remove_cluster_id()
        cluster.wipe_nodes(1)
        cluster.spawn_nodes(1)

        assert f"node 1: no cluster; node 2, 3: cluster {old_id}" in cluster.get_error(
            "cluster", "create", "--wait-seconds=2")
        cluster.wipe_nodes(2, 3)
        cluster.create_cluster(2, 3)
        assert cluster.get_status()["cluster_id"] != old_id


def test_running_clients_and_old_tokens_get_the_cause():
    with prepare_cluster() as cluster:
        cluster.create_cluster(1, 2, 3)
        old_id = cluster.get_status()["cluster_id"]
        metrics_address = f"127.0.0.1:{reserve_ports(1)}"
        with (Client(cluster.config_path, default_timeout=30) as client,
              start_gateway(cluster, "--metrics-address", metrics_address) as gateway,
              RespConnection(gateway.port) as connection):
            session = client.open_session()
            session.execute_request(Request("causal").set_field("a", "b", "c"))
            token = session.export_token()
            assert connection.run_pipeline("HGET a b") == [b"c"]
            unresolved_session = client.open_session()
            cluster.pause_nodes()
            with pytest.raises(IndeterminateError):
                unresolved_session.execute_request(Request(timeout=0.2).set_field("a", "b", "d"))
            cluster.wipe_nodes(1, 2, 3)
            cluster.create_cluster(1, 2, 3)

            for key in KEYS[:8]:
                for old_session in (session, unresolved_session):
                    with pytest.raises(InvalidArgumentError, match=f"was replaced.*{old_id}"):
                        old_session.execute_request(Request("causal").set_field(key, "b", "c"))
            for command in ("HGET a b", "HINCRBY a coins 1"):
                assert "was replaced" in connection.run_pipeline(command)[0]
            with pytest.raises(urllib.error.HTTPError, match="503"):
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://{metrics_address}/health", timeout=60)

        cause = f"token belongs to cluster {old_id}"
        with Client(cluster.config_path, default_timeout=30) as client:
            with pytest.raises(InvalidArgumentError, match=cause):
                client.open_session(token)
        with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
            assert cause in connection.run_pipeline(["SESSION", "IMPORT", token])[0]
        assert cluster.run_client_command("scan") == ""


@pytest.mark.parametrize("source_name", ["staging", "game"])
def test_overwrite_needs_the_name_of_another_source(source_name):
    with prepare_cluster(1, 1, name=source_name) as source, prepare_cluster(1, 1) as target:
        for cluster, value in ((source, "source"), (target, "target")):
            cluster.create_cluster(1)
            cluster.run_client_command("set", "a", "b", value)
            cluster.run_client_command("backup", cluster.directory / "backup")
        source_id = source.get_status()["cluster_id"]
        command = ["restore", "--overwrite", source.directory / "backup"]

        assert f"--source-cluster {source_id}" in target.get_error(*command)
        assert "not of --source-cluster" in target.get_error(*command, "--source-cluster=test")
        for name in (source_id, source_name):
            assert target.run_client_command("get", "a", "b") == "target\n"
            target.run_client_command(*command, "--source-cluster", name)
            assert target.run_client_command("get", "a", "b") == "source\n"
            target.run_client_command("restore", "--overwrite", target.directory / "backup")


def test_restore_adds_the_strong_only_fields_of_its_source():
    with prepare_cluster(1, 1) as source, prepare_cluster(1, 1) as target:
        for cluster, field in ((source, "coins"), (target, "gems")):
            cluster.create_cluster(1)
            cluster.run_client_command("config", "set", f'strong_only_fields=["{field}"]')
        source.run_client_command("backup", source.directory / "backup")
        target.run_client_command("restore", source.directory / "backup")

        for field in ("coins", "gems"):
            assert "strong-only" in target.get_error("set", "a", field, 1, "--consistency=causal")


def test_foreign_quorum_of_one_shard_serves_no_new_client():
    keys = [f"player:{index}" for index in range(20)]
    with prepare_cluster(5, 3, shard_count=10) as cluster:
        cluster.create_cluster(1, 2, 3, 4, 5)
        for key in keys:
            cluster.run_client_command("set", key, "coins", "foreign")
        foreign_volumes = {node_id: cluster.detach_volume(node_id) for node_id in range(1, 6)}
        foreign_markers = {path: path.read_bytes() for path in cluster.runtime_directory.iterdir()}
        cluster.clear_markers()
        cluster.create_cluster(1, 2, 3, 4, 5)
        for key in keys:
            cluster.run_client_command("set", key, "coins", "right")
        cluster.wipe_nodes(1, 2)
        config_text = cluster.config_path.read_text()
        cluster.remove_cluster_id()
        log_paths = [cluster.directory / f"node-{node_id}.log" for node_id in (1, 2)]
        # With their markers the two disks count as current, so they elect leaders.
        for path, contents in foreign_markers.items():
            if any(str(path) in log_path.read_text() for log_path in log_paths):
                path.write_bytes(contents)
        for node_id in (1, 2):
            foreign_volumes[node_id].rename(cluster.get_data_directory(node_id))
        cluster.spawn_nodes(1, 2)
        wait_until(lambda: any("leads shard" in path.read_text() for path in log_paths))
        cluster.config_path.write_text(config_text)

        outputs = [cluster.try_command("get", key, "coins", "--timeout-ms=1000")[1] for key in keys]
        assert "foreign\n" not in outputs
        assert "right\n" in outputs
