"""Additions to report_support.py for the scripts that test the client libraries.
"""

import os
import signal
import subprocess
import sys

from report_support import BUILD_DIRECTORY, PROJECT_DIRECTORY, Client, Request, wait_until

IS_CONTROL = "--control" in sys.argv


def compile_program(cluster, source, language="c++"):
    """Compiles source against the checkout's headers and libraries. Returns the executable's
    path."""
    library_directory = BUILD_DIRECTORY / "lib"
    executable = cluster.directory / f"program-{abs(hash(source))}"
    compiler, standard, library = (
        ("c++", "-std=c++20", "-ltandemkv++")
        if language == "c++"
        else ("cc", "-std=gnu11", "-ltandemkv")
    )
    subprocess.run(
        [
            compiler,
            standard,
            "-O1",
            "-g",
            "-x",
            language,
            "-",
            "-o",
            executable,
            "-pthread",
            f"-I{PROJECT_DIRECTORY}/include",
            f"-L{library_directory}",
            f"-Wl,-rpath,{library_directory}",
            library,
        ],
        input=source,
        text=True,
        check=True,
        timeout=120,
    )
    return executable


def start_small_cluster(cluster):
    """Like FaultCluster.start_cluster, for a cluster with fewer shards than nodes."""
    cluster.start_nodes(*cluster.founder_ids)
    cluster.run_command("cluster", "create")
    cluster.require_health()


def get_leader_id(cluster, shard=0):
    return cluster.get_status()["shards"][shard]["leader"]


def read_record(cluster, key):
    """Returns the fields of the record, from a strong read by a new client."""
    with Client(cluster.config, default_timeout=20) as client:
        return dict(
            client.open_session().execute_request(Request().get_record(key)).results[0].fields
        )


class WriteLoss:
    """Makes shard 0 lose the causal writes that are acknowledged between stop_followers and
    replace_leader."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.leader_id = get_leader_id(cluster)
        self.follower_ids = [
            node_id for node_id in cluster.founder_ids if node_id != self.leader_id
        ]

    def stop_followers(self):
        for node_id in self.follower_ids:
            self.cluster.nodes[node_id].send_signal(signal.SIGSTOP)
        for node_id in self.follower_ids:
            os.waitpid(self.cluster.nodes[node_id].pid, os.WUNTRACED)

    def replace_leader(self):
        """Kills the stopped followers too, which discards the entries in their socket buffers."""
        self.cluster.stop_nodes(self.leader_id, *self.follower_ids)
        self.cluster.start_nodes(*self.follower_ids)
        assert wait_until(
            lambda: self.cluster.run_command("get-record", "probe").returncode == 0, 30
        ), "no leader"


def make_python_environment():
    """Returns the environment of a child interpreter that imports the checkout's package."""
    return {
        **os.environ,
        "PYTHONPATH": str(PROJECT_DIRECTORY / "clients/python"),
        "PYTHONDONTWRITEBYTECODE": "1",
    }


def find_gevent_interpreter():
    for interpreter in (sys.executable, "/usr/bin/python3"):
        if (
            subprocess.run(
                [interpreter, "-c", "import gevent"], capture_output=True, timeout=60
            ).returncode
            == 0
        ):
            return interpreter
    raise RuntimeError("no interpreter has gevent; install python3-gevent")
