"""The nodes of one machine share its clock."""

import time

import pytest
from fake_time import set_offset, shift_clocks
from manual_cluster import prepare_cluster, wait_until
from tandemkv import Client, Request

KEYS = [f"offer:{index}" for index in range(40)]


def test_only_node_ignores_a_jump_across_restarts_until_it_is_confirmed():
    with prepare_cluster(1, 1) as cluster:
        offset_path = set_offset(cluster.directory / "offset", "+0")
        cluster.create_cluster(1)
        with Client(cluster.config_path, default_timeout=90) as client:
            client.open_session().execute_request(
                Request().set_field("offer", "price", 1).set_expiry("offer", 86400))
        wait_until(lambda: list(cluster.runtime_directory.glob("*.clock")))
        set_offset(offset_path, "+25h")

        for expected_value in (b"1", b"1", None):
            cluster.kill_nodes(1)
            with shift_clocks(cluster.environment, offset_path):
                cluster.spawn_nodes(1)
            if expected_value is None:
                assert "`tandemkv clock confirm`" in cluster.run_client_command("status")
                cluster.run_client_command("clock", "confirm")
            with Client(cluster.config_path, default_timeout=90) as client:
                reply = client.open_session().execute_request(Request().get_field("offer", "price"))
            assert reply.results[0].value == expected_value


@pytest.mark.parametrize("hosts, replica_count", [("aaaabc", 3), ("aaaabc", 1), ("aab", 3)])
def test_wrong_clock_of_a_machine_with_most_nodes_expires_nothing(hosts, replica_count):
    with prepare_cluster(len(hosts), replica_count, shard_count=8) as cluster:
        config = cluster.config_path.read_text()
        for node_id, host in enumerate(hosts, 1):
            config = config.replace(f"id = {node_id}\n", f'id = {node_id}\nhost = "{host}"\n')
        cluster.config_path.write_text(config)
        shifted_ids = list(range(1, hosts.count("a") + 1))
        offset_path = set_offset(cluster.directory / "offset", "+0")
        with shift_clocks(cluster.environment, offset_path):
            cluster.spawn_nodes(*shifted_ids)
        cluster.create_cluster(*range(shifted_ids[-1] + 1, len(hosts) + 1))

        with Client(cluster.config_path, default_timeout=30) as client:
            session = client.open_session()
            for key in KEYS:
                session.execute_request(Request().set_field(key, "price", 1).set_expiry(key, 86400))
            set_offset(offset_path, "+25h")
            time.sleep(1)
            for key in KEYS:
                session.execute_request(Request().require_record(key))
        wait_until(lambda: shifted_ids == [
            node["id"] for node in cluster.get_status()["nodes"] if node["clock_problem"]])
