"""A cluster of the previous release with splits, an archiver and a standby is upgraded."""

import contextlib

import pytest
from account_check import check_account
from archive_support import Archive
from cluster_fixtures import BIN_DIRECTORY, SOURCE_DIRECTORY
from load_process import LoadProcess, make_client_environment
from previous_release import (NEW_PROGRAM, OLD_PROGRAM, RELEASE_DIRECTORY, create_old_cluster,
                              requires_history, restart_node, wait_for_standby, wait_for_version)
from tandemkv import Client

pytestmark = requires_history

# No node fails. A failover after a stall of the machine could lose a causal write.
FAILURE_TIMEOUT = 'failure_timeout = "3s"'


@contextlib.contextmanager
def use_program(program, cluster):
    cluster.program = program
    yield
    cluster.program = NEW_PROGRAM


@pytest.mark.parametrize("last_program", [OLD_PROGRAM, NEW_PROGRAM], ids=["old", "new"])
def test_upgrades_under_load_and_switches_over(last_program, tmp_path):
    """last_program runs the archiver, the applier and the promotion after the nodes' upgrade."""
    environments = {
        "old": make_client_environment(RELEASE_DIRECTORY, RELEASE_DIRECTORY / "build"),
        "new": make_client_environment(SOURCE_DIRECTORY, BIN_DIRECTORY.parent)}
    with (create_old_cluster(3, FAILURE_TIMEOUT) as primary,
          create_old_cluster(2, FAILURE_TIMEOUT) as standby,
          Archive(primary, tmp_path) as archive, contextlib.ExitStack() as stack):
        loads = [stack.enter_context(LoadProcess(
            environment, primary.config_path,
            [f"player:{name}:{index},bank:{name}:{index}" for index in range(2)],
            tmp_path / f"{name}-rounds")) for name, environment in environments.items()]
        with use_program(OLD_PROGRAM, primary):
            processes = [archive.start_archiver(), archive.start_applier(standby)]
            primary.run_client_command("shard", "split", "--to", "5")
        wait_for_standby(archive, standby)

        for node_id in (1, 2, 3):
            for cluster in (primary, standby):
                restart_node(cluster, node_id)
                wait_for_version(cluster, 4 if node_id < 3 else 5, list(range(node_id + 1, 4)))
            if node_id == 2:
                primary.run_client_command("shard", "split", "--to", "6")
            for load in loads:
                load.wait_for_rounds(10)
            wait_for_standby(archive, standby)
            for cluster in (primary, standby):
                cluster.run_client_command("shard", "compare")
        assert [process.poll() for process in processes] == [None, None]

        archive.kill_archivers()
        with use_program(last_program, primary):
            archive.start_archiver()
            archive.start_applier(standby)
            for load in loads:
                load.wait_for_rounds(10)
                load.finish_load()
            archive.run_command("standby", "promote", archive.url, "--planned",
                                "--config", standby.config_path)
            assert primary.run_client_command("standby", "status") == "6 shards: fenced\n"
        with Client(standby.config_path, default_timeout=30) as client:
            for account, rounds in (loads[0].count_rounds() | loads[1].count_rounds()).items():
                check_account(client.open_session(), account, rounds, rounds)
