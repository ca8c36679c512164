"""Procedures for a cluster with more nodes than replicas per shard, in zones."""

import pytest
from manual_cluster import prepare_cluster, wait_until
from tandemkv import Client, Request

NODE_IDS = range(1, 11)


def can_stop(cluster, *arguments):
    return cluster.try_command("node", "check-stop", *arguments)[0] == 0


def test_check_stop_passes_exactly_if_every_shard_keeps_a_majority():
    with prepare_cluster(len(NODE_IDS), replica_count=5) as cluster:
        cluster.assign_zones(5)
        cluster.create_cluster(*NODE_IDS)
        first, second = (shard["voters"] for shard in cluster.get_status()["shards"][:2])
        assert not set(first) & set(second)

        assert "Node 1, 6 can stop" in cluster.run_client_command("node", "check-stop", "--zone=Z1")
        assert can_stop(cluster, "--zone", "z1", "--zone", "z2")
        assert can_stop(cluster, *first[:2], *second[:2])
        assert not can_stop(cluster, "--zone", "z1", "--zone", "z2", 3)
        error = cluster.get_error("node", "check-stop", *first[:3])
        assert "shard 0: it tolerates the loss of 2" in error and "shard 1:" not in error

        cluster.kill_nodes(first[0])
        wait_until(lambda: can_stop(cluster, first[1]))
        assert not can_stop(cluster, *first[1:3])
        assert can_stop(cluster, *second[:2])
        cluster.spawn_nodes(first[0])
        wait_until(lambda: can_stop(cluster, *first[1:3]))

        assert "node 11 is not in" in cluster.get_error("node", "check-stop", 11)
        assert 'in zone "z9"' in cluster.get_error("node", "check-stop", "--zone=z9")
        assert not can_stop(cluster)


@pytest.mark.parametrize("trusts_disks", [False, True])
def test_every_shard_with_a_majority_returns_from_a_power_loss(trusts_disks):
    keys = [f"player:{index}" for index in range(40)]
    with prepare_cluster(len(NODE_IDS), replica_count=5) as cluster:
        cluster.assign_zones(5)
        cluster.add_setting(f"trust_disks_after_reboot = {str(trusts_disks).lower()}")
        cluster.create_cluster(*NODE_IDS)
        with Client(cluster.config_path, default_timeout=60) as client:
            for key in keys:
                client.open_session().execute_request(Request().set_field(key, "name", key))
        status = cluster.get_status()
        # The metadata shard loses its majority, and the other group of five nodes keeps it.
        lost_group = sorted(status["metadata_shard"]["voters"])
        other_group = [node_id for node_id in NODE_IDS if node_id not in lost_group]
        expected = [sorted(shard["voters"]) != lost_group for shard in status["shards"]]
        assert any(expected) and not all(expected)

        def restore_shards(expected_availability):
            def is_restored():
                return expected_availability == [
                    shard["is_available"] for shard in cluster.get_status()["shards"]]

            if not trusts_disks:
                wait_until(lambda: not any(
                    "not confirmed" in shard["problem"] or "electing" in shard["problem"]
                    for shard in cluster.get_status()["shards"]))
                assert not is_restored()
                cluster.try_command("shard", "vouch", "--all", "--disk-is-current",
                                    "--former-machine-is-reset")
            wait_until(is_restored)

        cluster.pause_nodes()
        cluster.kill_nodes(*NODE_IDS)
        cluster.clear_markers()
        cluster.spawn_nodes(*lost_group[3:], *other_group[2:])
        restore_shards(expected)
        cluster.spawn_nodes(lost_group[0])
        restore_shards([True] * len(expected))

        with Client(cluster.config_path, default_timeout=60) as client:
            for key in keys:
                reply = client.open_session().execute_request(Request().get_field(key, "name"))
                assert reply.results[0].value == key.encode()
