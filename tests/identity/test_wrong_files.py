"""Starts on missing, unreadable, old or foreign files, and then on the right ones."""

import hashlib
import shutil

import pytest
from manual_cluster import prepare_cluster, wait_until
from test_upgrade import expect_records, extract_archive

MAJORITY = (1, 2)


def hash_files(directory):
    return {path: path.is_file() and hashlib.sha256(path.read_bytes()).digest()
            for path in directory.glob("*/**/*")}


def expect_refusal(cluster, node_id, message, directory=None):
    directory = directory or cluster.get_data_directory(node_id)
    hashes = hash_files(directory)
    process = cluster.processes[node_id] = cluster.start_command(
        "server", "--node-id", node_id, "--data-directory", directory)
    output = ""
    for line in process.stdout:
        assert "listens on" not in line, output
        output += line
    assert process.wait() == 1 and message in output, output
    assert hash_files(directory) == hashes


def write_coins(cluster, coins):
    cluster.run_client_command("set", "player", "coins", str(coins))


def expect_coins(cluster, coins):
    cluster.wait_until_healthy()
    assert cluster.run_client_command("get", "player", "coins") == f"{coins}\n"


def run_checkpoints(cluster):
    cluster.run_client_command("shard", "compare")
    catalogs = [cluster.get_data_directory(node_id) / "store" / "catalog.1"
                for node_id in cluster.processes]
    for _ in range(5):
        old_contents = [path.read_bytes() for path in catalogs]
        write_coins(cluster, 100)
        wait_until(lambda: all(path.read_bytes() != contents
                               for path, contents in zip(catalogs, old_contents)))


def copy_directories(cluster, node_ids, name):
    for node_id in node_ids:
        shutil.copytree(cluster.get_data_directory(node_id),
                        cluster.directory / f"{name}-{node_id}")


def exchange_paths(first, second):
    temporary_path = first.rename(first.with_name("exchanged"))
    second.rename(first)
    temporary_path.rename(second)


@pytest.fixture
def cluster():
    """Three stopped nodes with coins=150, and their copies old-N with coins=1."""
    with prepare_cluster(shard_count=1) as cluster:
        config = cluster.config_path.read_text()
        cluster.config_path.write_text(
            config.replace("[settings]\n", '[settings]\ncheckpoint_interval = "200ms"\n'))
        cluster.create_cluster(1, 2, 3)
        write_coins(cluster, 1)
        cluster.kill_nodes(1, 2, 3)
        copy_directories(cluster, (1, 2, 3), "old")
        cluster.spawn_nodes(1, 2, 3)
        cluster.wait_until_healthy()
        run_checkpoints(cluster)
        write_coins(cluster, 150)
        cluster.kill_nodes(1, 2, 3)
        yield cluster


@pytest.mark.parametrize("name, source, message", [
    ("wal", None, "wal is missing"), ("store", None, "store is missing"),
    ("wal", "node-3/data/wal", "the WAL has no batch"),
    ("wal", "old-1/wal", "the WAL has no batch")])
def test_wrong_volume_is_refused(cluster, name, source, message):
    cluster.clear_markers()
    path = cluster.get_data_directory(1) / name
    other_path = cluster.directory / (source or "unmounted")
    other_path.mkdir(exist_ok=True)
    exchange_paths(path, other_path)
    expect_refusal(cluster, 1, message)
    exchange_paths(path, other_path)

    cluster.spawn_nodes(1, 2, 3)
    expect_coins(cluster, 150)


@pytest.mark.parametrize("patterns", [["catalog.?"], ["*.table", "*.copy"]])
def test_unreadable_store_is_refused(cluster, patterns):
    store_directory = cluster.get_data_directory(1) / "store"
    for path in [path for pattern in patterns for path in store_directory.glob(pattern)]:
        path.unlink()
        (path / "entry").mkdir(parents=True)  # It opens, and every read fails.

    expect_refusal(cluster, 1, "cannot read")


def test_refused_start_deletes_no_unlisted_table(cluster):
    directory = cluster.get_data_directory(1)
    (directory / "store" / "0009999999.table").write_text("listed by a later catalog")

    expect_refusal(cluster, 2, "belongs to node 1", directory)


def test_corrupt_store_is_quarantined_with_its_wal(cluster):
    directory = cluster.get_data_directory(1)
    segments = {path.name: path.read_bytes() for path in directory.glob("wal/*.wal")}
    for path in directory.glob("store/catalog.?"):
        path.write_bytes(b"corrupt!" + path.read_bytes()[8:])
    cluster.spawn_nodes(1, 2, 3)

    expect_coins(cluster, 150)
    assert {path.name: path.read_bytes() for path in directory.glob("wal.corrupt-1/*")} == segments


@pytest.mark.parametrize("name", ["empty", "old"])
def test_start_on_other_directory_leaves_current_disk_usable(cluster, name):
    def exchange_directories():
        for node_id in MAJORITY:
            (other_path := cluster.directory / f"{name}-{node_id}").mkdir(exist_ok=True)
            exchange_paths(cluster.get_data_directory(node_id), other_path)

    exchange_directories()
    cluster.spawn_nodes(*MAJORITY)
    cluster.kill_nodes(*MAJORITY)
    exchange_directories()
    cluster.spawn_nodes(1, 2, 3)

    expect_coins(cluster, 150)


@pytest.mark.parametrize("is_rebooted", [True, False])
def test_operator_revokes_exclusion_after_start_on_recent_copy(cluster, is_rebooted):
    def exchange_directories():
        for node_id in MAJORITY:
            exchange_paths(cluster.get_data_directory(node_id),
                           cluster.directory / f"copy-{node_id}")

    copy_directories(cluster, MAJORITY, "copy")
    if is_rebooted:
        cluster.clear_markers()
    exchange_directories()
    for node_id in MAJORITY:  # In turn, so that they acknowledge nothing.
        cluster.spawn_nodes(node_id)
        cluster.kill_nodes(node_id)
    exchange_directories()
    cluster.spawn_nodes(1, 2, 3)
    assert "remain unavailable" in cluster.get_error("shard", "vouch", "--all", "--disk-is-current")

    for node_id in MAJORITY:
        cluster.run_client_command("shard", "vouch", str(node_id), "--disk-is-current",
                                   "--former-machine-is-reset")
    expect_coins(cluster, 150)


def test_vouch_skips_disk_that_has_lost_all_batches_since_its_reboot():
    with prepare_cluster(shard_count=1) as cluster:
        cluster.create_cluster(1, 2, 3)
        cluster.kill_nodes(1, 2, 3)
        cluster.clear_markers()
        wal_directory = cluster.get_data_directory(1) / "wal"
        segments = {path: path.read_bytes() for path in wal_directory.glob("*.wal")}
        cluster.spawn_nodes(1, 2, 3)
        cluster.wait_until_healthy()
        write_coins(cluster, 150)
        cluster.kill_nodes(1, 2, 3)
        for path in wal_directory.glob("*.wal"):
            path.write_bytes(segments.get(path, bytes(path.stat().st_size)))
        cluster.spawn_nodes(1)

        assert cluster.run_client_command("shard", "vouch", "1", "--disk-is-current").startswith(
            "Vouched for 0 replicas")
        cluster.spawn_nodes(2, 3)
        expect_coins(cluster, 150)


def test_vouch_waits_unless_the_former_machine_is_reset(cluster):
    # Nothing tells a reboot from a start on a clone of the machine.
    for path in cluster.runtime_directory.glob("*.marker"):
        if str(path) in (cluster.directory / "node-1.log").read_text():
            path.unlink()
    cluster.spawn_nodes(1, 2)
    wait_until(lambda: cluster.get_status()["shards"][0]["vouchable_nodes"] == [1])
    for target in ("1", "--all"):
        error = cluster.get_error("shard", "vouch", target, "--disk-is-current")
        assert "takes effect by itself in" in error and "--former-machine-is-reset" in error
    assert "vouch takes effect 150 s after" in cluster.run_client_command("status")
    assert cluster.get_status()["shards"][0]["vouchable_nodes"] == [1]

    cluster.run_client_command(
        "shard", "vouch", "1", "--disk-is-current", "--former-machine-is-reset")
    assert cluster.run_client_command("get", "player", "coins", "--timeout-ms=30000") == "150\n"


def test_refusal_of_old_store_changes_no_file():
    with prepare_cluster(shard_count=1) as cluster:
        cluster.create_cluster(1, 2, 3)
        cluster.declare_nodes(4)
        cluster.spawn_nodes(4)
        wait_until(lambda: "now belongs to" in (cluster.directory / "node-4.log").read_text())
        cluster.kill_nodes(4)
        copy_directories(cluster, [4], "old")
        write_coins(cluster, 150)
        cluster.spawn_nodes(4)
        cluster.run_client_command("node", "replace", "1", "4")
        cluster.kill_nodes(4)
        shutil.copytree(cluster.directory / "old-4" / "store",
                        cluster.get_data_directory(4) / "store", dirs_exist_ok=True)

        expect_refusal(cluster, 4, "store/ is older than wal/")


def test_marker_follows_data_directory_to_other_path(cluster):
    def start_at(name):
        cluster.get_data_directory = lambda node_id: cluster.directory / f"{name}-{node_id}"
        cluster.spawn_nodes(*MAJORITY)

    copy_directories(cluster, MAJORITY, "first")
    copy_directories(cluster, MAJORITY, "second")
    start_at("first")
    # Without node 3, the shard serves only if the markers have verified both disks.
    cluster.run_client_command("set", "player", "coins", "200", "--timeout-ms=30000")
    cluster.kill_nodes(*MAJORITY)
    start_at("second")

    assert "has a corrupt or old disk" in (cluster.directory / "node-1.log").read_text()


@pytest.mark.parametrize("is_planned_stop", [True, False])
def test_sole_replica_refuses_wal_without_its_end(is_planned_stop):
    value = b"last value"
    with prepare_cluster(1, 1, shard_count=1) as cluster:
        cluster.create_cluster(1)
        directory = cluster.get_data_directory(1)
        cluster.run_client_command("set", "player", "coins", value)
        write_coins(cluster, 150)
        if is_planned_stop:
            cluster.processes[1].terminate()
            cluster.processes[1].wait()
            (directory / "wal-end").unlink()  # The record store has the end too.
        cluster.kill_nodes(1)
        cluster.clear_markers()
        shutil.copytree(directory / "wal", cluster.directory / "wal")
        segments = sorted(directory.glob("wal/*.wal"))
        segment = next(path for path in segments if value in path.read_bytes())
        contents = segment.read_bytes()
        segment.write_bytes(
            contents[:contents.index(value) // 4096 * 4096].ljust(len(contents), b"\0"))
        for path in segments[segments.index(segment) + 1:]:
            path.unlink()
        expect_refusal(cluster, 1, "put the right files back")

        exchange_paths(directory / "wal", cluster.directory / "wal")
        cluster.spawn_nodes(1)
        cluster.vouch_for_disks()
        cluster.run_client_command("clock", "confirm")
        expect_coins(cluster, 150)


def test_refused_start_leaves_store_of_0_1_0_unconverted():
    with prepare_cluster(name="released") as cluster:
        extract_archive(cluster.directory)
        expect_refusal(cluster, 2, "belongs to node 1", cluster.get_data_directory(1))
        paths = [cluster.get_data_directory(node_id) / "wal" for node_id in MAJORITY]
        exchange_paths(*paths)
        expect_refusal(cluster, 1, "the WAL has no batch")
        exchange_paths(*paths)

        cluster.spawn_nodes(1, 2, 3)
        expect_records(cluster, "cluster")


def test_missing_table_is_repaired_without_a_read(cluster):
    for path in cluster.get_data_directory(1).glob("store/*.table"):
        if not path.with_suffix(".copy").exists():
            path.unlink()
    cluster.spawn_nodes(1)

    assert "the replica of shard 0 on node 1 is damaged" in (
        cluster.directory / "node-1.log").read_text()
    cluster.spawn_nodes(2, 3)
    expect_coins(cluster, 150)
