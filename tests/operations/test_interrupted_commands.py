import contextlib
import os
import pathlib
import signal
import subprocess

import pytest
import tandemkv

from cluster_fixtures import BIN_DIRECTORY
from operations_support import wait_until


@pytest.fixture(scope="module")
def cluster(make_cluster):
    """The output of an export exceeds the capacity of a pipe."""
    cluster = make_cluster("--nodes", "3", "--shards", "2")
    request = tandemkv.Request()
    for index in range(1000):
        request.set_field(f"{{player}}:{index:0300}", "name", "value")
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        client.open_session().execute_request(request)
    return cluster


def start_command(cluster, *arguments):
    return subprocess.Popen(
        [BIN_DIRECTORY / "tandemkv", *arguments, "--config", cluster.config_path],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def test_exports_whose_reader_exits_leave_no_snapshot(cluster, tmp_path):
    for _ in range(17):
        with start_command(cluster, "export") as export:
            assert export.stdout.readline().startswith('{"key":"{player}')
        assert export.returncode == -signal.SIGPIPE
    assert "1000 records" in cluster.run_client_command("backup", tmp_path / "backup")


def test_error_names_the_commands_in_progress(cluster, tmp_path):
    with contextlib.ExitStack() as exports:
        for _ in range(16):
            assert exports.enter_context(start_command(cluster, "export")).stdout.readline()
        with start_command(cluster, "backup", tmp_path / "backup") as backup:
            error = backup.stderr.read()
        assert "16 other backups, exports or comparisons are in progress" in error
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_killed_backup_leaves_no_file(cluster, tmp_path, signal_number):
    def has_open_file():
        with contextlib.suppress(FileNotFoundError):
            return any(os.readlink(path).startswith(str(tmp_path))
                       for path in pathlib.Path(f"/proc/{backup.pid}/fd").iterdir())

    cluster.signal_nodes(signal.SIGSTOP, 3)  # The backup waits for its reply.
    try:
        with start_command(cluster, "backup", tmp_path / "backup") as backup:
            wait_until(has_open_file)
            backup.send_signal(signal_number)
    finally:
        cluster.signal_nodes(signal.SIGCONT, 3)
    assert list(tmp_path.iterdir()) == []
    cluster.run_client_command("backup", tmp_path / "backup")
