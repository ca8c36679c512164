"""Clusters of the previous release, which is built from the git history."""

import contextlib
import shutil
import subprocess

import pytest
from archive_times import parse_cuts
from cluster_fixtures import BIN_DIRECTORY, SOURCE_DIRECTORY
from manual_cluster import prepare_cluster, wait_until

PREVIOUS_RELEASE = "a6db2276"
RELEASE_DIRECTORY = BIN_DIRECTORY.parent / "releases" / PREVIOUS_RELEASE
OLD_PROGRAM = RELEASE_DIRECTORY / "build/bin/tandemkv"
NEW_PROGRAM = BIN_DIRECTORY / "tandemkv"

requires_history = [pytest.mark.usefixtures("build_previous_release"), pytest.mark.skipif(
    subprocess.run(["git", "cat-file", "-e", PREVIOUS_RELEASE], cwd=SOURCE_DIRECTORY).returncode,
    reason=f"the checkout's history lacks commit {PREVIOUS_RELEASE}")]


@contextlib.contextmanager
def create_old_cluster(shard_count, *assignments):
    """Its later commands use the new program."""
    with prepare_cluster(shard_count=shard_count) as cluster:
        for assignment in ('checkpoint_interval = "1s"', 'retained_log_bytes = "64KiB"',
                           *assignments):
            cluster.add_setting(assignment)
        cluster.program = OLD_PROGRAM
        cluster.create_cluster(1, 2, 3)
        cluster.program = NEW_PROGRAM
        yield cluster


def restart_node(cluster, node_id, program=NEW_PROGRAM, deletes_data=False):
    process = cluster.processes.pop(node_id)
    process.terminate()  # A crash may lose causal writes, which fails a request.
    process.wait(timeout=60)
    if deletes_data:
        shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.program = program
    cluster.spawn_nodes(node_id)
    cluster.program = NEW_PROGRAM


def wait_for_version(cluster, expected_version, expected_outdated_nodes):
    def has_version():
        status = cluster.get_status()
        return (status["is_healthy"] and status["cluster_version"] == expected_version
                and status["outdated_nodes"] == expected_outdated_nodes)

    wait_until(has_version)


def wait_for_standby(archive, standby):
    cut = int(archive.wait_for_new_cut().removeprefix("cut:"))
    wait_until(lambda: any(
        number >= cut for _, number in parse_cuts(standby.run_client_command("standby", "status"))))
