"""A standby whose archive, archiver or operator is damaged, absent or distant."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import tempfile
import threading
import time
from pathlib import Path

import pytest
from tandemkv import Request

from archive_support import Archive, wait_for_condition
from cluster_fixtures import reserve_ports, run_cluster
from sample_records import export_cluster, write_all_types
from standby_fixtures import (get_promotion_error, open_session, promote_standby, wait_for_standby,
                              without_history)

pytest_plugins = ["standby_fixtures"]


def stop_process(process):
    process.kill()
    process.wait()


def change_last_block(path):
    contents = bytearray(path.read_bytes())
    contents[-5] ^= 1
    path.write_bytes(contents)


def test_a_promotion_serves_only_with_a_confirmed_fence(primary, standby, archive):
    archiver = archive.start_archiver()
    archive.start_applier(standby)
    wait_for_standby(standby, archive.wait_for_new_cut())
    stop_process(archiver)
    assert "--primary-is-down" in get_promotion_error(archive, standby)
    assert not (archive.path / "promotion").exists()
    assert standby.run_client_command("standby", "status").startswith("3 shards: standby, follow")

    # A confirmed fence precedes the exit, and the cut.
    primary.run_client_command("set", "late", "field", "1")
    archiver = archive.start_archiver()
    archive.wait_for_new_cut()
    promote_standby(archive, standby)
    stop_process(archiver)
    assert primary.run_client_command("standby", "status") == "4 shards: fenced\n"
    assert standby.run_client_command("get", "late", "field") == "1\n"

    primary.run_client_command("standby", "unfence")
    change_last_block(archive.path / "promotion")
    archive.start_archiver()
    wait_for_condition(
        lambda: primary.run_client_command("standby", "status") == "4 shards: fenced\n")


def test_a_promotion_warns_before_it_serves_a_cut_that_precedes_the_fence(standby, archive):
    """A repeat does not choose the cut, so this command must warn even if it is killed."""
    archivers = [archive.start_archiver(f"--part={number}/2") for number in (1, 2)]
    archive.start_applier(standby)
    wait_for_standby(standby, archive.wait_for_new_cut())
    stop_process(archivers[1])
    promotion = archive.start_process("standby", "promote", archive.url,
                                      "--config", standby.config_path)
    wait_for_condition(lambda: "primary" in standby.run_client_command("standby", "status"))
    stop_process(promotion)
    assert "no cut has followed the fence" in archive.log_path.read_text()


@pytest.mark.parametrize("fault", ["damaged_segment", "missing_segment", "damaged_manifest"])
def test_a_promotion_takes_the_last_complete_cut(primary, standby, archive, fault):
    archiver, applier = archive.start_archiver(), archive.start_applier(standby)
    wait_for_standby(standby, archive.wait_for_new_cut())
    stop_process(applier)
    primary.run_client_command("set", "early", "field", "1")
    archive.wait_for_new_cut()
    # These fill batches, which the applier must not send before it has read the whole step.
    with open_session(primary) as session:
        for number in range(8):
            session.execute_request(Request().set_field(f"save:{number}", "a", b"x" * 300_000)
                                    .set_field(f"save:{number}", "b", b"x" * 300_000))
    archive.wait_for_new_cut()
    segment_path = max((archive.path / "segments").glob("*/*/*"))
    archive.wait_for_new_cut()
    stop_process(archiver)
    if fault == "damaged_manifest":
        change_last_block(max((archive.path / "manifests").glob("*/*")))
    else:
        (change_last_block if fault == "damaged_segment" else os.remove)(segment_path)
        archive.start_applier(standby)
        wait_for_condition(lambda: "cannot follow the archive" in archive.log_path.read_text())
    assert "would lose writes" in get_promotion_error(archive, standby, "--planned")
    assert not (archive.path / "promotion").exists()
    result = archive.run_command("standby", "promote", archive.url, "--config", standby.config_path,
                                 "--primary-is-down")
    assert "lacks later writes" in result.stderr and fault.split("_")[0] in result.stderr
    assert standby.run_client_command("get", "early", "field") == "1\n"


def test_a_promotion_takes_no_cut_before_an_effect_that_a_shard_has(primary, archive, tmp_path):
    """The applier is killed between two batches of one step."""
    with run_cluster("--nodes=1", "--shards=1") as standby:
        archiver, applier = archive.start_archiver(), archive.start_applier(standby)
        wait_for_condition(lambda: "the standby follows" in archive.log_path.read_text())
        stop_process(applier)
        stop_process(archiver)
        shutil.copytree(archive.path, tmp_path / "copy")
        archive.start_archiver()
        with open_session(primary) as session:
            for number in range(100):
                session.execute_request(Request().set_field(f"save:{number}", "a", b"x" * 300_000))
        archive.wait_for_new_cut()
        archive.kill_archivers()

        def read_commit_index():
            return json.loads(
                standby.run_client_command("status", "--json"))["shards"][0]["commit_index"]

        start_index = read_commit_index()
        applier = archive.start_applier(standby)
        while read_commit_index() < start_index + 5:
            applier.send_signal(signal.SIGCONT)
            time.sleep(0.002)
            applier.send_signal(signal.SIGSTOP)
        stop_process(applier)
        assert "the standby has writes of cut:" in archive.get_error(
            "standby", "promote", f"file://{tmp_path / 'copy'}", "--config", standby.config_path,
            "--primary-is-down")
        cut = promote_standby(archive, standby, "--primary-is-down")
        assert export_cluster(standby) == archive.export_records(cut)


def test_the_archive_of_a_standby_is_pruned_and_then_has_a_cut(primary, standby, archive, tmp_path):
    primary.run_client_command("set", "player", "name", "Ada")
    archive.start_archiver()
    archive.start_applier(standby)
    wait_for_standby(standby, archive.wait_for_new_cut())
    (tmp_path / "own").mkdir()
    with Archive(standby, tmp_path / "own") as own:
        archivers = [own.start_archiver(f"--part={number}/2") for number in (1, 2)]
        wait_for_condition(lambda: len(list(own.path.glob("bases/*/*"))) == 3)
        earlier_paths = [*own.path.glob("bases/*/*"), *own.path.glob("segments/*/*/*")]
        own.run_command("archive", "renew", own.url)
        own.run_command("archive", "prune", own.url, "--retention=0s")
        assert [path for path in earlier_paths if path.exists()] == []
        stop_process(archivers[0])
        promote_standby(archive, standby)
        own.start_archiver("--part=1/2")
        assert own.export_records(own.wait_for_new_cut()) == export_cluster(primary)
        own.run_command("archive", "verify", own.url)


def test_an_archive_with_earlier_cuts_refuses_a_standby(standby, archive, tmp_path):
    archive.start_archiver()
    (tmp_path / "own").mkdir()
    with Archive(standby, tmp_path / "own") as own:
        archiver = own.start_archiver()
        own.wait_for_new_cut()
        archive.start_applier(standby)
        assert archiver.wait(120) != 0
        assert "before the cluster became a standby" in own.log_path.read_text()


@without_history
@pytest.mark.parametrize("cause", ["gap", "pruning"])
def test_a_standby_that_cannot_follow_is_loaded_again(primary, standby, archive, cause):
    with open_session(primary) as session:
        write_all_types(session, 0)
        primary.run_client_command("set", "deleted", "field", "1")
        archiver, applier = archive.start_archiver(), archive.start_applier(standby)
        wait_for_standby(standby, archive.wait_for_new_cut())
        stop_process(applier)
        if cause == "gap":
            stop_process(archiver)
        primary.run_client_command("delete-record", "deleted")
        write_all_types(session, 1)
        if cause == "gap":
            for _ in range(100):
                session.execute_request(Request().set_field("player", "name", "x" * 500_000))
            archive.start_archiver()
        else:
            archive.run_command("archive", "renew", archive.url)
            archive.run_command("archive", "prune", archive.url, "--retention=0s")
    cut = archive.wait_for_new_cut()
    archive.start_applier(standby, *["--reload-after-gap"] * (cause == "gap"))
    wait_for_standby(standby, cut)
    assert "to load them again" in archive.log_path.read_text()
    promote_standby(archive, standby, "--planned")
    assert export_cluster(standby) == export_cluster(primary)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_creates_objects_as_the_owner_of_the_archive(primary, standby):
    owner_id = 65534
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, \
            Archive(primary, Path(directory)) as archive:
        archive.start_archiver()
        archive.start_applier(standby)
        wait_for_standby(standby, archive.wait_for_new_cut())
        archive.kill_archivers()
        for path in [Path(directory), *Path(directory).rglob("*")]:
            os.chown(path, owner_id, owner_id)
        promote_standby(archive, standby, "--primary-is-down")
        assert (archive.path / "promotion").stat().st_uid == owner_id


@pytest.mark.parametrize("primary", [["--set=settings.memory_bytes=2GiB"]], indirect=True)
def test_a_standby_takes_a_cell_that_exceeds_any_request(primary, standby, archive):
    """X4 stores the writes that follow a large deletion in one cell."""
    archive.start_archiver()
    archive.start_applier(standby)
    wait_for_standby(standby, archive.wait_for_new_cut())
    with open_session(primary) as session:
        for first_number in (0, 3000):
            request = Request()
            for number in range(first_number, first_number + 3000):
                request.set_score("auctions", "by_price", f"auction:{number}", number)
            session.execute_request(request)
        request = Request().delete_record("auctions")
        for number in range(3000):
            request.set_score("auctions", "by_price", f"{number:04000}", number)
        session.execute_request(request)
    wait_for_standby(standby, archive.wait_for_new_cut())
    promote_standby(archive, standby, "--planned")
    assert export_cluster(standby) == export_cluster(primary)


@contextlib.contextmanager
def run_delaying_relay(target_port, delay_seconds):
    """Yields its port. It delays only the bytes to target_port."""
    loop, port, tasks = asyncio.new_event_loop(), reserve_ports(1), []

    async def relay_bytes(reader, writer, seconds):
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                await asyncio.sleep(seconds)
                writer.write(data)
        writer.close()

    async def handle_connection(client_reader, client_writer):
        tasks.append(asyncio.current_task())  # The event loop has only a weak reference.
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", target_port)
        await asyncio.gather(relay_bytes(client_reader, node_writer, delay_seconds),
                             relay_bytes(node_reader, client_writer, 0))

    server = loop.run_until_complete(asyncio.start_server(handle_connection, "127.0.0.1", port))
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield port
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        server.close()


def test_a_promotion_takes_shards_that_changed_since_it_read_them(archive, tmp_path):
    """It needs 2 s to read the shards, and the applier writes to each every second."""
    with run_cluster("--nodes=1", "--shards=20") as standby:
        archive.start_archiver()
        applier = archive.start_applier(standby)
        wait_for_condition(lambda: "the standby follows" in archive.log_path.read_text())
        config = standby.config_path.read_text()
        node_port = re.search(r'^address = "127.0.0.1:(\d+)"', config, re.MULTILINE)[1]
        with run_delaying_relay(int(node_port), delay_seconds=0.1) as port:
            (tmp_path / "distant.toml").write_text(config.replace(f':{node_port}"', f':{port}"'))
            archive.run_command("standby", "promote", archive.url, "--planned", "--jobs=1",
                                "--config", tmp_path / "distant.toml")
        assert applier.wait(60) == 0


@pytest.mark.parametrize("primary", [["--nodes=1"]], indirect=True)
def test_two_appliers_of_one_part_pass_a_backlog(primary, archive):
    with run_cluster("--nodes=1", "--shards=40", "--set=settings.history_bytes=16MiB",
                     "--set=settings.checkpoint_wal_bytes=128MiB") as standby:
        def has_reached_cut():
            numbers = re.findall(r"^40 shards: .*cut:(\d+)",
                                 standby.run_client_command("standby", "status"))
            return numbers and int(numbers[0]) >= int(cut.removeprefix("cut:"))

        archive.start_archiver()
        applier = archive.start_applier(standby)
        wait_for_condition(lambda: "the standby follows" in archive.log_path.read_text())
        stop_process(applier)
        with open_session(primary) as session:
            for number in range(2000):
                session.execute_request(
                    Request().set_field(f"player:{number % 200}", "save", f"{number:0200000}"))
        cut = archive.wait_for_new_cut()
        for _ in range(2):
            archive.start_applier(standby)
        wait_for_condition(has_reached_cut, timeout_seconds=120)
        promote_standby(archive, standby, "--planned")
        assert export_cluster(standby) == export_cluster(primary)


def test_no_part_passes_a_cut_whose_segment_another_part_lacks(primary, archive):
    """With equal shard counts, each applier needs the segments of only one archiver."""
    def start_parts(start_part):
        for number in (1, 2):
            start_part(f"--part={number}/2")

    with run_cluster("--nodes=1", "--shards=4") as standby:
        primary.run_client_command("set", "early", "field", "1")
        start_parts(archive.start_archiver)
        start_parts(lambda part: archive.start_applier(standby, part))
        wait_for_condition(lambda: archive.log_path.read_text().count("the standby follows") == 2)
        archive.kill_archivers()
        start_parts(archive.start_archiver)
        archive.wait_for_new_cut()
        segment_path = max(max(archive.path.glob("segments/*")).glob("*/*"))
        archive.wait_for_new_cut()
        archive.kill_archivers()
        segment_path.unlink()
        archive.start_applier(standby, "--part=1/2")
        wait_for_condition(lambda: "is missing from the archive" in archive.log_path.read_text())
        promote_standby(archive, standby, "--primary-is-down")
        assert standby.run_client_command("get", "early", "field") == "1\n"
