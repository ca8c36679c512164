"""A node with changing or shared cores, little memory, or a preloaded allocator."""

import contextlib
import ctypes.util
import os
import signal
import subprocess
import time

import pytest
from cluster_fixtures import BIN_DIRECTORY, run_cluster
from gateway_process import start_gateway
from operations_support import wait_until
from resp_connection import RespConnection

CORES = sorted(os.sched_getaffinity(0))
UNSHARE = ["unshare", "--map-root-user"]
KEYS = [f"player:{index}" for index in range(200)]

needs_namespaces = pytest.mark.skipif(subprocess.run([*UNSHARE, "true"]).returncode != 0,
                                      reason="user namespaces are unavailable")
needs_two_cores = pytest.mark.skipif(len(CORES) < 2, reason="there is only one core")


def get_process_id(cluster):
    return int((cluster.directory / "node-1/pid").read_text())


def list_threads(process_id):
    return [int(name) for name in os.listdir(f"/proc/{process_id}/task")]


def list_thread_cores(process_id):
    cores = []
    for thread_id in list_threads(process_id):
        with contextlib.suppress(ProcessLookupError):
            cores.append(os.sched_getaffinity(thread_id))
    return cores


def expect_records(cluster):
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        assert connection.run_command(["CAUSAL", "MGET", *KEYS]) == [key.encode() for key in KEYS]
    assert sorted(cluster.run_client_command("scan").split()) == sorted(KEYS)


def restart_with_cold_records(cluster, *options):
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        connection.run_pipeline(*(["SET", key, key] for key in KEYS))
    cluster.run_client_command("backup", cluster.directory / "backup")
    (cluster.directory / "backup").unlink()
    cluster.run_tandemkv("cluster", "stop", "--data-directory", cluster.directory)
    cluster.start_nodes(*options)


@pytest.fixture
def cluster():
    with run_cluster("--nodes", "1", "--shards", "4") as running_cluster:
        yield running_cluster


@contextlib.contextmanager
def run_isolated_node(cluster, name, setup_command="true"):
    """Runs an empty node in user, network and mount namespaces of its own."""
    with subprocess.Popen(
            [*UNSHARE, "--net", "--mount", "sh", "-c",
             f'PATH=$PATH:/usr/sbin; ip link set lo up && {setup_command} && exec "$@"', "sh",
             BIN_DIRECTORY / "tandemkv", "server", "--config", cluster.config_path, "--node-id=1",
             "--data-directory", cluster.directory / name], env=cluster.environment, text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            yield process
        finally:
            process.kill()


@needs_two_cores
@pytest.mark.parametrize("options", [[], [f"--first-loop-core={CORES[0]}"]])
def test_threads_follow_the_cores_of_the_process(cluster, options):
    def set_process_cores(cores):
        for thread_id in list_threads(get_process_id(cluster)):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread_id, cores)

    # Cold reads start further threads unless an existing one happens to keep up with them.
    for _ in range(10):
        restart_with_cold_records(cluster, *options)
        process_id = get_process_id(cluster)
        set_process_cores(CORES[:1])  # Like a change of the cpuset, this affects every thread.
        old_threads = set(list_threads(process_id))
        expect_records(cluster)
        if new_threads := set(list_threads(process_id)) - old_threads:
            break
    assert new_threads
    wait_until(lambda: all(cores == {CORES[0]} for cores in list_thread_cores(process_id)))


@needs_namespaces
@needs_two_cores
def test_nodes_in_separate_namespaces_share_no_core(cluster, tmp_path):
    def report_idle_cores():
        """Other programs on the machine must not decide whether the nodes find a free core."""
        nonlocal idle_ticks
        idle_ticks += 100
        with statistics_path.open("r+") as file:
            file.write("cpu\n" + "".join(f"cpu{core} 0 0 0 {idle_ticks} 0 0 0 0 0 0\n"
                                         for core in CORES))

    def list_loop_cores():
        report_idle_cores()
        return [min(cores) for node in nodes if len(cores := os.sched_getaffinity(node.pid)) == 1]

    cluster.signal_nodes(signal.SIGKILL)
    statistics_path, idle_ticks = tmp_path / "stat", 10**9
    statistics_path.touch()
    with contextlib.ExitStack() as stack:
        nodes = [stack.enter_context(run_isolated_node(
            cluster, name, f"mount --bind {statistics_path} /proc/stat")) for name in "abc"]
        for node in nodes:
            assert any("listens on" in line for line in node.stdout)
        deadline = time.monotonic() + 1
        # With fewer cores, three pinned loops would leave too few to the other threads.
        min_count = len(nodes) if len(CORES) >= 5 else 0
        wait_until(lambda: len(list_loop_cores()) >= min_count and time.monotonic() > deadline)
        loop_cores = list_loop_cores()
    assert len(set(loop_cores)) == len(loop_cores)


@needs_namespaces
def test_node_refuses_more_memory_than_its_machine_has(cluster, tmp_path):
    (tmp_path / "meminfo").write_text("MemTotal:        1048576 kB\n")
    mount_command = f"mount --bind {tmp_path / 'meminfo'} /proc/meminfo"
    with run_isolated_node(cluster, "default", mount_command) as node:
        assert any("listens on" in line for line in node.stdout)
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        "[settings]", '[settings]\nmemory_bytes = "2GiB"'))
    with run_isolated_node(cluster, "explicit", mount_command) as node:
        assert "does not fit the 1024 MiB of the machine" in node.communicate(timeout=30)[0]


@pytest.mark.skipif(not ctypes.util.find_library("jemalloc"), reason="jemalloc is not installed")
def test_programs_run_with_a_preloaded_jemalloc(monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", ctypes.util.find_library("jemalloc"))
    with run_cluster("--nodes", "3", "--shards", "4") as cluster:
        restart_with_cold_records(cluster)
        expect_records(cluster)
