"""An upgrade of one node after the other, to a build whose messages have an added field."""

import concurrent.futures
import json
import os
import select
import signal
import subprocess
import threading
import time

from cluster_fixtures import BIN_DIRECTORY, run_cluster
from tandemkv import Client, Request

NEXT_PROGRAM = BIN_DIRECTORY.parent / "test_bin" / "tandemkv-next"


def run_load(client, name, stop_event):
    """Returns the number of rounds. Any failed request or wrong result raises."""
    session = client.open_session()
    count = 0
    while not stop_event.is_set():
        count += 1
        for request in (Request("causal").increment_field(name, "steps", 1),
                        Request().increment_field(name, "coins", 1)
                        .increment_field(f"bank:{name}:{count % 8}", "coins", -1),
                        Request().get_field(name, "steps")):
            assert session.execute_request(request).results[0].get_integer() == count
    session.flush_writes()
    return count


def run_next(cluster, *arguments):
    return subprocess.run([NEXT_PROGRAM, *arguments], env=cluster.environment, check=True,
                          stdout=subprocess.PIPE, text=True, timeout=120).stdout


def upgrade_node(cluster, node_id):
    descriptor = os.pidfd_open(int((cluster.directory / f"node-{node_id}" / "pid").read_text()))
    signal.pidfd_send_signal(descriptor, signal.SIGTERM)
    select.select([descriptor], [], [])
    os.close(descriptor)
    run_next(cluster, "cluster", "start", "--data-directory", cluster.directory)


def wait_for_nodes(cluster, expected_versions, expected_level):
    deadline = time.monotonic() + 60
    while True:
        status = json.loads(cluster.run_client_command("status", "--json"))
        actual = [(node["version"], node["feature_level"]) for node in status["nodes"]]
        expected = [(version, expected_level) for version in expected_versions]
        if status["is_healthy"] and actual == expected:
            return
        assert time.monotonic() < deadline, status
        time.sleep(0.1)


def test_upgrades_under_load_without_a_failed_request():
    with (run_cluster("--nodes", "3", "--shards", "6") as cluster,
          Client(cluster.config_path, default_timeout=20) as client,
          concurrent.futures.ThreadPoolExecutor(4) as executor):
        versions = [node["version"]
                    for node in json.loads(cluster.run_client_command("status", "--json"))["nodes"]]
        stop_event = threading.Event()
        loads = [executor.submit(run_load, client, f"player:{index}", stop_event)
                 for index in range(4)]
        try:
            for node_id in (1, 2, 3):
                wait_for_nodes(cluster, versions, 3)
                upgrade_node(cluster, node_id)
                versions[node_id - 1] = "99.0.0"
                # A client of the next release, which reaches nodes of both.
                for index in range(12):
                    run_next(cluster, "set", f"key:{index}", "node", str(node_id),
                             "--config", cluster.config_path)
            wait_for_nodes(cluster, versions, 4)
        finally:
            stop_event.set()
        assert min(load.result() for load in loads) > 0
        assert cluster.run_client_command("get", "key:11", "node") == "3\n"
