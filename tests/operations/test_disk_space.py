"""Nodes on small file systems, which a private user and mount namespace provides."""

import concurrent.futures
import contextlib
import itertools
import json
import pathlib
import random
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterator

import pytest
import redis
import tandemkv
from tandemkv import Request

from cluster_fixtures import BIN_DIRECTORY, Cluster, reserve_ports
from gateway_process import start_gateway
from operations_support import enable_metrics, fetch_metrics, read_logs, wait_until

MEBIBYTE = 1 << 20
DISK_BYTES = 192 * MEBIBYTE
VALUE_BYTES = 64 << 10
UNSHARE = ["unshare", "--map-root-user", "--mount"]

pytestmark = pytest.mark.skipif(subprocess.run([*UNSHARE, "true"]).returncode != 0,
                                reason="user namespaces are unavailable")


class SmallDiskCluster(Cluster):
    def __init__(self, directory, namespace_process_id):
        super().__init__(directory)
        self.namespace_process_id = namespace_process_id

    def run_in_namespace(self, *command):
        subprocess.run(["nsenter", f"--target={self.namespace_process_id}", "--user", "--mount",
                        "--preserve-credentials", *command], env=self.environment, check=True)

    def run_tandemkv(self, *arguments):
        if arguments[0] == "cluster":
            return self.run_in_namespace(BIN_DIRECTORY / "tandemkv", *arguments)
        return super().run_tandemkv(*arguments)

    def get_disk(self, node_id):
        return pathlib.Path(
            f"/proc/{self.namespace_process_id}/root{self.directory}/node-{node_id}/data")

    def fill_disk(self, node_id):
        with contextlib.suppress(OSError), (self.get_disk(node_id) / "filler").open("ab") as filler:
            while True:
                filler.write(bytes(MEBIBYTE))

    def get_status(self):
        return json.loads(self.run_client_command("status", "--json"))

    def get_disk_problem(self, node_id):
        return self.get_status()["nodes"][node_id - 1]["disk_problem"]

    def open_client(self):
        return tandemkv.Client(self.config_path, default_timeout=30)


@contextlib.contextmanager
def run_small_cluster(directory, disk_sizes):
    with subprocess.Popen([*UNSHARE, "sh", "-c", "echo; cat"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as namespace:
        namespace.stdout.readline()
        cluster = SmallDiskCluster(directory, namespace.pid)
        for node_id, size in enumerate(disk_sizes, 1):
            disk = directory / f"node-{node_id}" / "data"
            disk.mkdir(parents=True)
            cluster.run_in_namespace("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk)
        try:
            cluster.start_nodes("--nodes=3", "--shards=8", f"--base-port={reserve_ports(3)}")
            yield cluster
            assert all(node["is_up"] for node in cluster.get_status()["nodes"])
            assert "storage error" not in read_logs(cluster)
        finally:
            cluster.signal_nodes(signal.SIGKILL)
            print(read_logs(cluster))


@contextlib.contextmanager
def keep_disks_full(cluster: SmallDiskCluster) -> Iterator[None]:
    stop_event = threading.Event()

    def fill_disks() -> None:
        while not stop_event.wait(0.01):
            for node_id in (1, 2, 3):
                cluster.fill_disk(node_id)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        filler = pool.submit(fill_disks)
        try:
            yield
        finally:
            stop_event.set()
            filler.result()


def make_value(key):
    return random.Random(key).randbytes(VALUE_BYTES)


def write_records(cluster, prefix, max_count=None):
    """Writes from several sessions until each is refused. Returns the keys that were written."""
    def write_keys(session_index):
        session, keys = client.open_session(), []
        try:
            for index in itertools.islice(itertools.count(), session_index, max_count, 8):
                key = f"{prefix}:{index}"
                session.execute_request(Request("causal").set_field(key, "save", make_value(key)))
                keys.append(key)
        except tandemkv.OverloadedError as error:
            assert "disk_full" in str(error)
        session.flush_writes()
        return keys

    with cluster.open_client() as client, concurrent.futures.ThreadPoolExecutor(8) as pool:
        return list(itertools.chain.from_iterable(pool.map(write_keys, range(8))))


def fill_cluster(cluster, prefix, min_bytes):
    """A compaction's temporary files can cause refusals shortly before the disk stays full."""
    keys = []

    def add_records():
        keys.extend(write_records(cluster, f"{prefix}{len(keys)}"))
        return len(keys) * VALUE_BYTES > min_bytes and not cluster.get_status()["is_healthy"]

    wait_until(add_records)
    return keys


def check_records(cluster, keys):
    with cluster.open_client() as client:
        session = client.open_session()
        for key in keys:
            reply = session.execute_request(Request().get_field(key, "save"))
            assert reply.results[0].value == make_value(key)


def delete_records(cluster, keys):
    with cluster.open_client() as client:
        session = client.open_session()
        for key in keys[::2]:
            session.execute_request(Request().delete_record(key))
        for key in keys[1::2]:
            session.execute_request(Request().set_expiry(key, 0.1))


def test_full_disks_refuse_additions_and_deletions_free_space(tmp_path):
    with run_small_cluster(tmp_path, [DISK_BYTES] * 3) as cluster:
        keys = fill_cluster(cluster, "first", 0.75 * DISK_BYTES)
        cluster.restart_node("*")
        check_records(cluster, keys)
        with start_gateway(cluster) as gateway:
            assert redis.Redis("127.0.0.1", gateway.port).delete(keys.pop()) == 1

        delete_records(cluster, keys[::2])
        wait_until(lambda: shutil.disk_usage(cluster.get_disk(1)).free > 0.4 * DISK_BYTES)
        check_records(cluster, keys[1::2] + fill_cluster(cluster, "second", 0.3 * DISK_BYTES))
        assert "No space left" not in read_logs(cluster)


def test_one_small_disk_limits_the_shards_that_other_nodes_lead(tmp_path):
    with run_small_cluster(tmp_path, [DISK_BYTES // 3, 8 * DISK_BYTES, 8 * DISK_BYTES]) as cluster:
        assert len(write_records(cluster, "first")) * VALUE_BYTES < DISK_BYTES // 3
        cluster.run_client_command("shard", "compare")
        assert "No space left" not in read_logs(cluster)


def test_cluster_continues_while_another_program_fills_one_disk(tmp_path):
    with run_small_cluster(tmp_path, [DISK_BYTES] * 3) as cluster:
        metrics_address = enable_metrics(cluster)[0]
        keys = write_records(cluster, "first", 300)
        wait_until(lambda: cluster.fill_disk(1) or "have filled" in cluster.get_disk_problem(1))
        wait_until(lambda: cluster.fill_disk(1)
                   or cluster.get_status()["nodes"][0]["leader_count"] == 0)
        assert fetch_metrics(metrics_address)["disk_full"] == 1
        assert "other files have filled the disk" in cluster.run_client_command("status")
        keys += write_records(cluster, "second", 300)
        assert len(keys) == 600

        (cluster.get_disk(1) / "filler").unlink()
        wait_until(lambda: cluster.get_status()["is_healthy"])
        cluster.run_client_command("shard", "compare")
        check_records(cluster, keys)


def test_nodes_start_and_delete_after_another_program_fills_all_disks(tmp_path):
    with run_small_cluster(tmp_path, [DISK_BYTES] * 3) as cluster:
        keys = write_records(cluster, "first", 1500)
        for _ in range(2):
            cluster.signal_nodes(signal.SIGKILL)
            for node_id in (1, 2, 3):
                cluster.fill_disk(node_id)
            cluster.start_nodes()
        # The nodes free their WALs after the start, and would rightly use that space again.
        with keep_disks_full(cluster):
            check_records(cluster, keys)
            assert write_records(cluster, "second", 1) == []

        delete_records(cluster, keys[500:])
        wait_until(lambda: cluster.get_status()["is_healthy"])
        wait_until(lambda: write_records(cluster, "third", 1))
        check_records(cluster, keys[:500])
