"""Nodes on small file systems, which a private user and mount namespace provides."""

import concurrent.futures
import contextlib
import itertools
import json
import os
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
from operations_support import (enable_metrics, fetch_metrics, read_logs, restart_with_disk_faults,
                                wait_until)

MEBIBYTE = 1 << 20
DISK_BYTES = 192 * MEBIBYTE
VALUE_BYTES = 64 << 10
LARGE_RECORD_COUNT = int(0.62 * DISK_BYTES) // VALUE_BYTES  # A disk has no space for two copies.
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

    def mount_disk(self, path, options):
        self.run_in_namespace("mkdir", "-p", path)
        self.run_in_namespace("mount", "-t", "tmpfs", "-o", options, "tmpfs", path)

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

    def has_equal_replicas(self):
        """False also while a replica is still catching up."""
        with contextlib.suppress(subprocess.CalledProcessError):
            self.run_client_command("shard", "compare")
            return True
        return False

    def open_client(self):
        return tandemkv.Client(self.config_path, default_timeout=30)


@contextlib.contextmanager
def run_small_cluster(directory, disk_sizes, *options, shard_count=8, wal_bytes=None,
                      mount_options=""):
    """The first three disks are those of the founders. wal_bytes gives each WAL its own disk."""
    with subprocess.Popen([*UNSHARE, "sh", "-c", "echo; cat"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as namespace:
        namespace.stdout.readline()
        cluster = SmallDiskCluster(directory, namespace.pid)
        for node_id, size in enumerate(disk_sizes, 1):
            disk = directory / f"node-{node_id}" / "data"
            cluster.mount_disk(disk, f"size={size}{mount_options}")
            if wal_bytes is not None:
                cluster.mount_disk(disk / "wal", f"size={wal_bytes}")
        try:
            cluster.start_nodes("--nodes=3", f"--shards={shard_count}",
                                f"--base-port={reserve_ports(3)}", *options)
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


def store_records(cluster, keys):
    """Repeats refused writes, since garbage can fill a small disk until the next merge."""
    def try_write(key):
        with contextlib.suppress(tandemkv.OverloadedError):
            client.open_session().execute_request(Request().set_field(key, "save", make_value(key)))
            return True
        return False

    with cluster.open_client() as client, concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda key: wait_until(lambda: try_write(key), 30), keys))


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


def test_deletion_by_prefix_runs_on_full_disks(tmp_path):
    with run_small_cluster(tmp_path, [DISK_BYTES] * 3) as cluster:
        assert write_records(cluster, "first", 8)
        with keep_disks_full(cluster):
            wait_until(lambda: write_records(cluster, "second", 1) == [])
        cluster.run_client_command("delete-prefix", "first")
        assert cluster.run_client_command("scan", "first") == ""


def test_one_small_disk_stops_no_write_and_rebuilds_after_deletions(tmp_path):
    with run_small_cluster(tmp_path, [DISK_BYTES // 3, 8 * DISK_BYTES, 8 * DISK_BYTES],
                           "--set=settings.checkpoint_interval=2s") as cluster:
        keys = write_records(cluster, "first", 1500)
        assert len(keys) == 1500
        wait_until(lambda: "the disk is full" in cluster.get_disk_problem(1))

        delete_records(cluster, keys[100:])  # The snapshots shrink at the leaders' next checkpoint.
        wait_until(lambda: cluster.get_status()["is_healthy"])
        wait_until(cluster.has_equal_replicas)
        assert "No space left" not in read_logs(cluster)


@pytest.mark.parametrize("shard_count", [3, 4, 8])
def test_node_rebuilds_within_its_space_while_writes_continue(tmp_path, shard_count):
    with run_small_cluster(tmp_path, [DISK_BYTES] * 3, "--set=settings.retained_log_bytes=16MiB",
                           shard_count=shard_count) as cluster:
        keys = [f"first:{index}" for index in range(LARGE_RECORD_COUNT)]
        store_records(cluster, keys)
        cluster.signal_nodes(signal.SIGKILL, 1)
        store_records(cluster, keys[:600])
        wait_until(lambda: cluster.get_disk_problem(2) == cluster.get_disk_problem(3) == "")
        cluster.start_nodes()

        def write_until_healthy():
            assert len(write_records(cluster, "first", 16)) == 16
            # The garbage of these writes counts as a part of a snapshot, so a large one may wait.
            return cluster.get_status()["is_healthy"] or (
                shard_count == 3 and "deletes its old copy" in read_logs(cluster)
                and "stay behind" in cluster.get_disk_problem(1))

        wait_until(write_until_healthy)
        wait_until(lambda: cluster.get_status()["is_healthy"])
        wait_until(cluster.has_equal_replicas)
        check_records(cluster, keys)
        # One of eight shards fits beside its old copy, if a checkpoint has freed the previous one.
        assert ("deletes its old copy" if shard_count < 8 else "sends a snapshot") in read_logs(
            cluster)
        assert "No space left" not in read_logs(cluster)


def test_added_node_gets_only_the_replicas_that_fit(tmp_path):
    with run_small_cluster(tmp_path, [4 * DISK_BYTES] * 3 + [DISK_BYTES // 3]) as cluster:
        assert len(write_records(cluster, "first", 1500)) == 1500
        with cluster.config_path.open("a") as config:
            config.write(f'\n[[nodes]]\nid = 4\naddress = "127.0.0.1:{reserve_ports(1)}"\n'
                         "founder = false\n")
        cluster.start_nodes()

        assert "Node 4 has no disk space" in cluster.run_client_command("node", "add", "4")
        assert 0 < cluster.get_status()["nodes"][3]["replica_count"] < 6
        assert cluster.get_disk_problem(4) != ""
        assert len(write_records(cluster, "second", 100)) == 100
        wait_until(lambda: cluster.get_status()["is_healthy"])
        assert "No space left" not in read_logs(cluster)


def test_slow_reader_of_snapshot_fails_before_writes_do(tmp_path):
    with run_small_cluster(tmp_path, [DISK_BYTES] * 3) as cluster:
        # The records fill the pipe, so that the export holds its snapshot.
        keys = [f"{index:0200}" for index in range(LARGE_RECORD_COUNT)]
        store_records(cluster, keys)
        command = [BIN_DIRECTORY / "tandemkv", "export", "--config", cluster.config_path]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              text=True) as export:
            export.stdout.readline()
            with cluster.open_client() as client:
                session = client.open_session()
                for key in keys[::3]:  # A refusal raises OverloadedError.
                    session.execute_request(Request().set_field(key, "save", make_value(key)))
            store_records(cluster, keys)
            assert "writes need the disk space" in export.communicate()[1]
        assert export.returncode != 0


def test_small_file_system_of_wal_does_not_limit_store(tmp_path):
    with run_small_cluster(tmp_path, [8 * DISK_BYTES] * 3, wal_bytes=40 * MEBIBYTE) as cluster:
        record_count = 320 * MEBIBYTE // VALUE_BYTES
        assert len(write_records(cluster, "first", record_count)) == record_count
        assert "No space left" not in read_logs(cluster)


def check_tolerance_of_full_disk(cluster, begin_fault, end_fault):
    """The fault is at node 1, which must neither exit nor stop a write."""
    keys = write_records(cluster, "first", 100)
    for round_index in range(10):
        begin_fault()
        keys += write_records(cluster, f"round{round_index}", 50)
    assert len(keys) == 600
    wait_until(lambda: "lacks blocks, inodes or quota" in cluster.get_disk_problem(1))

    end_fault()
    wait_until(lambda: cluster.get_status()["is_healthy"])
    wait_until(cluster.has_equal_replicas)
    check_records(cluster, keys)


def test_corrupt_store_on_mount_point_is_rebuilt(tmp_path):
    with run_small_cluster(tmp_path, [DISK_BYTES] * 3) as cluster:
        keys = write_records(cluster, "first", 10)
        cluster.signal_nodes(signal.SIGKILL)
        store_directory = cluster.get_disk(1) / "store"
        moved_directory = store_directory.rename(cluster.get_disk(1) / "moved")
        cluster.mount_disk(tmp_path / "node-1" / "data" / "store", f"size={DISK_BYTES},mode=700")
        shutil.copytree(moved_directory, store_directory, dirs_exist_ok=True)
        for path in store_directory.glob("catalog.?"):
            path.write_bytes(b"corrupt!" + path.read_bytes()[8:])
        cluster.start_nodes()

        wait_until(cluster.has_equal_replicas)
        check_records(cluster, keys)
        assert (store_directory / "store.corrupt-1" / "catalog.0").exists()


def test_start_names_end_record_that_has_no_space(tmp_path):
    with (run_small_cluster(tmp_path, [DISK_BYTES] * 3, "--replicas=1",
                            wal_bytes=DISK_BYTES) as cluster,
          concurrent.futures.ThreadPoolExecutor(1) as pool):
        keys = write_records(cluster, "first", 10)
        cluster.signal_nodes(signal.SIGKILL)
        disk = cluster.get_disk(1)
        moved_directory = (disk / "store").rename(disk / "moved")
        cluster.mount_disk(tmp_path / "node-1" / "data" / "store", f"size={DISK_BYTES},mode=700")
        shutil.copytree(moved_directory, disk / "store", dirs_exist_ok=True)
        (disk / "wal-end").unlink()
        (disk / "reserve").unlink(missing_ok=True)
        cluster.fill_disk(1)
        start = pool.submit(cluster.start_nodes)
        wait_until(lambda: "wal-end: No space left" in read_logs(cluster))

        (disk / "filler").unlink()
        start.result()
        check_records(cluster, keys)


def test_lack_of_inodes_counts_as_full_disk(tmp_path):
    with run_small_cluster(tmp_path, [DISK_BYTES] * 3, mount_options=",nr_inodes=1000") as cluster:
        filler_directory = cluster.get_disk(1) / "filler"
        filler_directory.mkdir()
        file_numbers = itertools.count()

        def use_all_inodes():
            with contextlib.suppress(OSError):
                for number in file_numbers:
                    (filler_directory / str(number)).touch()

        check_tolerance_of_full_disk(cluster, use_all_inodes,
                                     lambda: shutil.rmtree(filler_directory))


def test_enospc_of_sync_counts_as_full_disk(tmp_path):
    failure_path = tmp_path / "failure"
    with run_small_cluster(tmp_path, [DISK_BYTES] * 3) as cluster:
        restart_with_disk_faults(cluster, 1, TANDEMKV_SYNC_FAILURE_PATH=str(failure_path))
        check_tolerance_of_full_disk(cluster, failure_path.touch, failure_path.unlink)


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


def test_reserve_takes_space_of_retained_wal_before_another_program(tmp_path):
    def count_bytes(name):
        command = ["du", "--summarize", "--bytes", cluster.get_disk(1) / name]
        return int(subprocess.run(command, capture_output=True).stdout.split()[0])

    with run_small_cluster(tmp_path, [DISK_BYTES] * 3) as cluster:
        keys = write_records(cluster, "first", 800)

        # The last 260 records can be too few to start a checkpoint.
        def write_and_test_store():
            if count_bytes("store") > 600 * VALUE_BYTES:
                return True
            if len(keys) < 900:
                keys.extend(write_records(cluster, f"further{len(keys)}", 1))
            return False

        wait_until(write_and_test_store)
        cluster.signal_nodes(signal.SIGKILL)
        wal_bytes = count_bytes("wal")
        os.truncate(cluster.get_disk(1) / "reserve", 2 * MEBIBYTE)
        cluster.fill_disk(1)
        cluster.start_nodes()
        wait_until(lambda: count_bytes("wal") < wal_bytes - 8 * MEBIBYTE)

        wait_until(lambda: cluster.fill_disk(1) or count_bytes("reserve") >= 4 * MEBIBYTE, 20)
        check_records(cluster, keys)


def test_reserve_returns_space_of_wal_that_no_checkpoint_needs(tmp_path):
    with run_small_cluster(tmp_path, [DISK_BYTES]) as cluster:
        cluster.signal_nodes(signal.SIGKILL)
        # The state after the reserve has taken a deleted WAL's space on a full disk.
        with (cluster.get_disk(1) / "reserve").open("r+b") as reserve:
            os.posix_fallocate(reserve.fileno(), 0, 96 * MEBIBYTE)
        cluster.fill_disk(1)
        cluster.start_nodes()

        wait_until(lambda: cluster.get_disk_problem(1) == "", 20)
        assert len(write_records(cluster, "first", 10)) == 10
