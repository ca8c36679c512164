"""Readers of the log after a file-level copy of the stopped cluster has been put back (L3)."""

import contextlib
import json
import queue
import shutil
import signal
import subprocess
import threading

import pytest
import redis

from cluster_fixtures import BIN_DIRECTORY, run_cluster
from gateway_process import start_gateway
from tandemkv import Client, Request, TandemKVError

TIMEOUT_SECONDS = 60


def stop_nodes(cluster):
    cluster.run_tandemkv("cluster", "stop", "--data-directory", cluster.directory)


@pytest.fixture(name="cluster")
def start_cluster_with_copy(tmp_path):
    """The copy has one write. The cluster runs in the first term that follows the copy."""
    with run_cluster("--nodes", "3", "--shards", "1") as cluster:
        write_values(cluster, "copied", 1)
        stop_nodes(cluster)
        for directory in cluster.directory.glob("node-*"):
            shutil.copytree(directory, tmp_path / directory.name)
        cluster.start_nodes()
        yield cluster


def put_back_copy(cluster, copy_directory):
    stop_nodes(cluster)
    for directory in copy_directory.glob("node-*"):
        shutil.rmtree(cluster.directory / directory.name)
        shutil.copytree(directory, cluster.directory / directory.name)
    for path in cluster.runtime_directory.rglob("*.marker"):
        path.unlink()
    cluster.start_nodes()


def write_values(cluster, prefix, value_count):
    with Client(cluster.config_path, default_timeout=TIMEOUT_SECONDS) as client:
        session = client.open_session()
        for index in range(value_count):
            session.execute_request(Request().set_field("player", "item", f"{prefix}-{index}"))


def read_cursor(cluster):
    return json.loads(cluster.run_client_command("changes").splitlines()[-1])["cursor"]


@contextlib.contextmanager
def run_reader(cluster, *arguments):
    """Yields the process, and a queue of its output lines that ends with None."""
    with subprocess.Popen([BIN_DIRECTORY / "tandemkv", *arguments, "--config", cluster.config_path],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        lines = queue.SimpleQueue()
        thread = threading.Thread(target=lambda: [*map(lines.put, process.stdout), lines.put(None)])
        thread.start()
        try:
            yield process, lines
        finally:
            process.kill()
            thread.join()


def read_lines_until(lines, text):
    """Returns the output up to the first line with text, or up to its end."""
    output = ""
    while text not in output and (line := lines.get(timeout=TIMEOUT_SECONDS)) is not None:
        output += line
    return output


@pytest.mark.parametrize("new_value_count", [0, 50])
def test_refuses_cursor_from_after_the_copy(cluster, tmp_path, new_value_count):
    write_values(cluster, "old", 30)
    cursor = read_cursor(cluster)
    put_back_copy(cluster, tmp_path)
    write_values(cluster, "new", new_value_count)

    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_client_command("changes", "--cursor", cursor)

    assert "replaced by an earlier copy" in failure.value.stderr
    assert "new-" not in failure.value.stdout


def test_continues_at_cursor_from_before_the_copy(tmp_path):
    with run_cluster("--nodes", "3", "--shards", "1") as cluster:
        write_values(cluster, "copied", 1)
        cursor = read_cursor(cluster)
        stop_nodes(cluster)
        for directory in cluster.directory.glob("node-*"):
            shutil.copytree(directory, tmp_path / directory.name)
        cluster.start_nodes()
        write_values(cluster, "old", 3)
        put_back_copy(cluster, tmp_path)
        write_values(cluster, "new", 2)

        lines = map(json.loads,
                    cluster.run_client_command("changes", "--cursor", cursor).splitlines())

        assert [line["changes"][0]["value"] for line in lines if line["type"] != "cursor"] == [
            "new-0", "new-1"]


@pytest.mark.parametrize("arguments", [("changes", "--follow"), ("subscribe", "player")])
def test_ends_running_reader_with_error(cluster, tmp_path, arguments):
    with run_reader(cluster, *arguments) as (process, lines):
        read_lines_until(lines, "\n")
        write_values(cluster, "old", 30)
        read_lines_until(lines, "old-29")
        put_back_copy(cluster, tmp_path)
        write_values(cluster, "new", 50)

        output = read_lines_until(lines, "new-")

        assert "replaced by an earlier copy" in output and "new-" not in output
        assert process.wait(TIMEOUT_SECONDS) == 1


def test_ends_subscription_that_has_passed_snapshots_of_running_disks(tmp_path):
    with (run_cluster("--nodes", "3", "--shards", "1") as cluster,
          run_reader(cluster, "subscribe", "player") as (process, lines)):
        read_lines_until(lines, "subscribed")
        write_values(cluster, "copied", 1)
        cluster.signal_nodes(signal.SIGSTOP)
        for directory in cluster.directory.glob("node-*"):
            shutil.copytree(directory, tmp_path / directory.name)
        cluster.signal_nodes(signal.SIGCONT)
        write_values(cluster, "old", 30)
        read_lines_until(lines, "old-29")
        process.send_signal(signal.SIGSTOP)
        put_back_copy(cluster, tmp_path)
        write_values(cluster, "new", 50)
        process.send_signal(signal.SIGCONT)

        assert "replaced by an earlier copy" in read_lines_until(lines, "\n")


def test_fails_requests_of_running_client(cluster, tmp_path):
    with Client(cluster.config_path, default_timeout=TIMEOUT_SECONDS) as client:
        session = client.open_session()
        session.execute_request(Request().set_field("player", "item", "old"))
        put_back_copy(cluster, tmp_path)

        with pytest.raises(TandemKVError, match="replaced by an earlier copy"):
            session.execute_request(Request().get_field("player", "item"))


def test_closes_subscriber_of_gateway_channel(cluster, tmp_path):
    with start_gateway(cluster) as gateway:
        subscriber = redis.Connection(port=gateway.port, socket_timeout=TIMEOUT_SECONDS)
        subscriber.send_command("SUBSCRIBE", "news")
        assert subscriber.read_response() == [b"subscribe", b"news", 1]
        redis.Redis(port=gateway.port).publish("news", "old")
        assert subscriber.read_response() == [b"message", b"news", b"old"]

        put_back_copy(cluster, tmp_path)

        with pytest.raises(redis.ConnectionError):
            subscriber.read_response()
