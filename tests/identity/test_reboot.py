"""After a reboot, a node serves only what it can know, and names the command that it waits for."""

import shutil
import signal
import subprocess

import pytest
from cluster_fixtures import run_cluster
from fake_time import report_clock_error
from manual_cluster import prepare_cluster, wait_until
from tandemkv import Client, Request, TandemKVError

VOUCH_COMMAND = ("shard", "vouch", "--all", "--disk-is-current")


def reboot_nodes(cluster, *started_ids):
    cluster.kill_nodes(*cluster.processes)
    cluster.clear_markers()
    cluster.spawn_nodes(*started_ids)


def test_sole_replica_serves_no_old_copy_until_an_operator_vouches():
    with prepare_cluster(1, 1) as cluster:
        cluster.create_cluster(1)
        cluster.run_client_command("set", "sword", "owner", "ada")
        cluster.kill_nodes(1)
        copy = shutil.copytree(cluster.get_data_directory(1), cluster.directory / "copy")
        cluster.spawn_nodes(1)
        cluster.run_client_command("set", "sword", "owner", "bob", "--timeout-ms=60000")
        volume = cluster.detach_volume(1)
        copy.rename(cluster.get_data_directory(1))
        reboot_nodes(cluster, 1)

        for consistency in ("strong", "causal"):
            assert "`tandemkv shard vouch`" in cluster.get_error(
                "get", "sword", "owner", "--consistency", consistency)
        assert " ".join(VOUCH_COMMAND) in cluster.run_client_command("status")

        cluster.wipe_nodes(1)
        volume.rename(cluster.get_data_directory(1))
        reboot_nodes(cluster, 1)
        wait_until(lambda: cluster.get_status()["metadata_shard"]["vouchable_nodes"])
        cluster.run_client_command(*VOUCH_COMMAND, "--former-machine-is-reset")
        assert cluster.run_client_command("get", "sword", "owner", "--timeout-ms=60000") == "bob\n"


def test_setting_restores_service_without_the_missing_machine():
    with prepare_cluster() as cluster:
        cluster.add_setting("trust_disks_after_reboot = true")
        cluster.create_cluster(1, 2, 3)
        cluster.run_client_command("set", "sword", "owner", "ada")
        reboot_nodes(cluster, 2, 3)

        wait_until(lambda: "4 of 4 available" in cluster.run_client_command("status"))
        assert cluster.run_client_command("get", "sword", "owner", "--timeout-ms=60000") == "ada\n"


@pytest.mark.parametrize("is_synchronized", [False, True])
def test_only_node_uses_no_deadline_until_its_clock_is_confirmed(is_synchronized):
    with prepare_cluster(1, 1) as cluster:
        cluster.add_setting("trust_disks_after_reboot = true")
        cluster.create_cluster(1)
        with Client(cluster.config_path, default_timeout=60) as client:
            session = client.open_session()
            session.execute_request(Request().set_field("lock", "owner", 1).set_expiry("lock", 600))
            with report_clock_error(cluster.environment, 0.05 if is_synchronized else 16):
                reboot_nodes(cluster, 1)
            session.execute_request(Request().set_field("player", "name", "ada"))

            if not is_synchronized:
                for request in (Request(timeout=0.5).get_field("lock", "owner"),
                                Request(timeout=0.5).set_expiry("player", 600)):
                    with pytest.raises(TandemKVError, match="`tandemkv clock confirm`"):
                        client.open_session().execute_request(request)
                assert "`tandemkv clock confirm`" in cluster.get_error("status", "--check")
                assert "that of node 1" in cluster.run_client_command("clock", "confirm")
            reply = session.execute_request(Request().get_field("lock", "owner"))
            assert reply.results[0].value == b"1"


def test_clock_of_a_node_with_peers_cannot_be_confirmed():
    with run_cluster("--nodes=3", "--shards=1") as cluster:
        with pytest.raises(subprocess.CalledProcessError) as error:
            cluster.run_client_command("clock", "confirm")
        assert "several nodes" in error.value.stderr


def test_local_start_does_the_steps_of_an_operator_and_says_so():
    with run_cluster("--nodes=1", "--shards=2") as cluster:
        cluster.run_client_command("set", "sword", "owner", "ada")
        for is_rebooted in (False, True):
            cluster.run_tandemkv("cluster", "stop", "--data-directory", cluster.directory)
            for path in cluster.runtime_directory.iterdir() if is_rebooted else ():
                path.unlink()
            with report_clock_error(cluster.environment, 16):
                output = cluster.run_tandemkv(
                    "cluster", "start", "--data-directory", cluster.directory)

            assert ("Vouched for 3 sole replicas" in output) == is_rebooted
            assert ("Confirmed this machine's clock" in output) == is_rebooted
            assert "Wrong clocks" not in cluster.run_client_command("status")
            assert cluster.run_client_command("get", "sword", "owner") == "ada\n"
        assert "\n# trust_disks_after_reboot = false" in cluster.config_path.read_text()


@pytest.mark.parametrize("is_moving_back", [False, True])
def test_vouch_for_old_disk_skips_shard_that_has_moved(is_moving_back):
    keys = [f"key{index}" for index in range(8)]
    with prepare_cluster(2, 1, shard_count=2) as cluster:
        cluster.create_cluster(1, 2)
        cluster.kill_nodes(2)
        copy = shutil.copytree(cluster.get_data_directory(2), cluster.directory / "copy")
        cluster.spawn_nodes(2)
        cluster.wait_until_healthy()
        cluster.run_client_command("node", "drain", "2")
        for key in keys:
            cluster.run_client_command("set", key, "owner", "bob", "--timeout-ms=60000")
        if is_moving_back:
            cluster.processes[2].send_signal(signal.SIGSTOP)
            undrain = cluster.start_command("node", "undrain", 2)
            wait_until(lambda: cluster.get_status()["moves"])
            undrain.kill()
            undrain.communicate()
        cluster.wipe_nodes(2)
        copy.rename(cluster.get_data_directory(2))
        reboot_nodes(cluster, 1, 2)

        vouch_options = ("--disk-is-current", "--former-machine-is-reset")
        wait_until(lambda: cluster.get_status()["metadata_shard"]["vouchable_nodes"])
        output = cluster.run_client_command("shard", "vouch", "2", *vouch_options)
        assert "Vouched for 0 replicas" in output and "Skipped 1 whose shards have moved" in output

        cluster.run_client_command("shard", "vouch", "1", *vouch_options)
        for key in keys:
            assert cluster.run_client_command("get", key, "owner", "--timeout-ms=60000") == "bob\n"


def test_vouch_skips_shard_whose_move_only_a_node_with_a_later_start_knows():
    with prepare_cluster(3, 1, shard_count=3) as cluster:
        cluster.create_cluster(1, 2, 3)
        cluster.kill_nodes(2)
        copy = shutil.copytree(cluster.get_data_directory(2), cluster.directory / "copy")
        cluster.spawn_nodes(2)
        cluster.wait_until_healthy()
        cluster.run_client_command("node", "drain", "2")
        assert cluster.get_status()["shards"][1]["voters"] == [3]
        cluster.wipe_nodes(2)
        copy.rename(cluster.get_data_directory(2))
        reboot_nodes(cluster, 2)
        wait_until(lambda: cluster.get_status()["shards"][1]["vouchable_nodes"] == [2])
        cluster.spawn_nodes(1)
        wait_until(lambda: cluster.get_status()["metadata_shard"]["vouchable_nodes"])

        vouch_options = ("--disk-is-current", "--former-machine-is-reset")
        output = cluster.run_client_command("shard", "vouch", "2", *vouch_options)
        assert "Vouched for 0 replicas" in output and "Skipped 1 whose shards have moved" in output
        assert "2 shards remain unavailable" in cluster.get_error(
            "shard", "vouch", "--all", *vouch_options)
