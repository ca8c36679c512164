"""Damaged objects, gaps, replaced clusters, retention and erasure."""

import random
import shutil
import signal
import subprocess
import time

import pytest
import tandemkv
from tandemkv import Range, Request

from archive_support import wait_for_condition
from archive_times import format_time, parse_cuts
from cluster_fixtures import BIN_DIRECTORY, run_cluster
from sample_records import export_cluster
from single_node_fixtures import list_objects, list_values, set_records

pytest_plugins = ["single_node_fixtures"]


def test_a_missing_or_changed_object_fails_the_commands_that_need_it(cluster, archive, tmp_path):
    set_records(cluster, "base")
    archive.start_archiver()
    archive.wait_for_new_cut()
    set_records(cluster, "log", 10)
    archive.wait_for_new_cut()
    archive.kill_archivers()
    archive.run_command("archive", "prune", archive.url, "--retention=100h")
    expected_lines = archive.export_records("latest")
    manifests = list_objects(archive, "manifests")
    last_cut = f"cut:{len(manifests)}"
    failed_directories = set()
    with run_cluster("--nodes=1", "--shards=1") as target:
        for path in list_objects(archive):
            name, contents = str(path.relative_to(archive.path)), path.read_bytes()
            for changed in (None, contents[:-1], contents[:40] + b"?" * (len(contents) - 40)):
                # An archive without its first or last manifest is whole, and only shorter.
                if changed is None and path in (manifests[0], manifests[-1]):
                    continue
                path.unlink() if changed is None else path.write_bytes(changed)
                export = archive.run_command("export", "--archive", archive.url, "--at", last_cut,
                                             tmp_path / "export", is_expected_to_fail=None)
                verification = archive.run_command("archive", "verify", archive.url,
                                                   is_expected_to_fail=None)
                if export.returncode == 0:
                    assert sorted((tmp_path / "export").read_text().splitlines()) == expected_lines
                    (tmp_path / "export").unlink()
                    assert name in verification.stderr or path not in manifests
                else:
                    assert not (tmp_path / "export").exists()
                    assert name in export.stderr and name in verification.stderr
                    assert verification.returncode == 1
                    assert name in archive.get_error("restore", "--config", target.config_path,
                                                     "--archive", archive.url, "--at", last_cut)
                    failed_directories.add(name.split("/")[0])
                path.write_bytes(contents)
        assert target.run_client_command("export") == ""
    assert failed_directories == {"manifests", "segments", "bases"}


@pytest.mark.parametrize("cluster", [[
    "--set=settings.history_bytes=0", "--set=settings.checkpoint_wal_bytes=2MiB",
    "--set=settings.retained_log_bytes=1MiB"]], indirect=True)
def test_a_gap_has_no_cut_and_ends_with_new_bases(cluster, archive):
    set_records(cluster, "before")
    archive.start_archiver()
    earlier_cut = archive.wait_for_new_cut()
    archive.kill_archivers()
    gap_time = archive.list_end_cuts()[1][0] + 10.5
    while time.time() < gap_time:
        set_records(cluster, "x" * 100_000)
        time.sleep(0.2)
    set_records(cluster, "after")
    assert "outside the archive" in archive.get_error(
        "export", "--archive", archive.url, "--at", format_time(gap_time))
    archive.start_archiver()
    later_cut = archive.wait_for_new_cut()
    assert "the archive has a gap" in archive.log_path.read_text()
    assert list_values(archive, earlier_cut) == {"before"}
    assert list_values(archive, later_cut) == {"after"}
    error = archive.get_error("export", "--archive", archive.url, "--at", format_time(gap_time))
    (_, earlier_number), (_, later_number) = parse_cuts(error)
    assert "is in a gap" in error and later_number == earlier_number + 1
    assert "A gap follows" in archive.run_command("archive", "verify", archive.url).stdout


def test_archives_an_entry_above_64_mebibytes(cluster, archive):
    """The entry has the request's result, and the members that it adds and removes."""
    with tandemkv.Client(cluster.config_path, default_timeout=60) as client:
        session = client.open_session()
        for _ in range(10):
            request = Request()
            for _ in range(400):
                request.set_score("{player}", "ranks", random.randbytes(4096), 1)
            session.execute_request(request)
        for field in "abcd":
            save = random.randbytes(8_300_000)
            session.execute_request(Request().set_field("{player}:saves", field, save))
        archive.start_archiver()
        archive.wait_for_new_cut()
        request = Request().get_record("{player}:saves").remove_range("{player}", "ranks", Range())
        for _ in range(3500):
            request.add_member("{player}", "friends", random.randbytes(4096))
        session.execute_request(request)
    assert archive.export_records(archive.wait_for_new_cut()) == export_cluster(cluster)
    assert max(path.stat().st_size for path in list_objects(archive, "segments")) > 2**26


def test_continues_after_the_directory_was_unavailable(cluster, archive, tmp_path):
    archive.start_archiver()
    archive.wait_for_new_cut()
    archive.path.rename(tmp_path / "unmounted")
    wait_for_condition(lambda: "cannot archive the log" in archive.log_path.read_text())
    set_records(cluster, "meanwhile")
    (tmp_path / "unmounted").rename(archive.path)
    assert list_values(archive, archive.wait_for_new_cut()) == {"meanwhile"}
    assert "gap" not in archive.log_path.read_text()


def test_refuses_more_parts_than_founding_shards(cluster, archive):
    cluster.run_client_command("shard", "split", "--to=3")
    archiver = archive.start_archiver()
    archive.wait_for_new_cut()
    assert "shard_count=2" in archive.get_error("archive", "repartition", archive.url, "3")
    archive.wait_for_new_cut()
    assert archiver.poll() is None
    archive.run_command("archive", "repartition", archive.url, "2")


def test_refuses_another_cluster_and_an_earlier_copy(cluster, archive, tmp_path):
    def replace_data(source_directory, target_directory):
        cluster.signal_nodes(signal.SIGKILL)
        shutil.rmtree(target_directory, ignore_errors=True)
        shutil.copytree(source_directory, target_directory)
        for marker_path in cluster.runtime_directory.glob("*.marker"):
            marker_path.unlink()
        cluster.start_nodes()

    replace_data(cluster.directory / "node-1" / "data", tmp_path / "copy")
    set_records(cluster, "original")
    archive.start_archiver()
    cut = archive.wait_for_new_cut()
    archive.kill_archivers()
    replace_data(tmp_path / "copy", cluster.directory / "node-1" / "data")
    set_records(cluster, "replaced", 200)
    run = ["archive", "run", archive.url, "--config"]
    assert "replaced by an earlier copy" in archive.get_error(*run, cluster.config_path)
    assert list_values(archive, cut) == list_values(archive, "latest") == {"original"}
    with run_cluster("--nodes=1", "--shards=1") as other:
        assert "use another URL" in archive.get_error(*run, other.config_path)
        assert "shard_count=1" in archive.get_error(*run, other.config_path, "--part=1/2")


def test_retention_bounds_the_objects_and_keeps_every_listed_cut(cluster, archive):
    set_records(cluster, "name")
    archive.start_archiver("--retention=3s", "--base-interval=2s")
    archive.wait_for_new_cut()
    early_objects = set(list_objects(archive)) - {archive.path / "identity"}

    def has_pruned_early_objects():
        archive.run_command("archive", "verify", archive.url)
        return not early_objects & set(list_objects(archive))

    wait_for_condition(has_pruned_early_objects)
    archive.kill_archivers()
    (first_time, first_number), (last_time, last_number) = archive.list_end_cuts()
    assert last_time - first_time >= 3
    for number in range(first_number, last_number + 1):
        assert list_values(archive, f"cut:{number}") == {"name"}
    for cut in ("cut:1", format_time(first_time - 1)):
        assert "outside the archive" in archive.get_error(
            "export", "--archive", archive.url, "--at", cut)


def test_a_spare_archiver_creates_no_pruned_manifest(archive):
    archive.start_archiver()
    spare = archive.start_archiver()
    archive.wait_for_new_cut()
    spare.send_signal(signal.SIGSTOP)
    archive.wait_for_new_cut()
    archive.wait_for_new_cut()
    archive.run_command("archive", "prune", archive.url, "--retention=0s")
    first_cut = archive.list_end_cuts()[0]
    spare.send_signal(signal.SIGCONT)
    archive.processes[0].kill()
    archive.wait_for_new_cut()
    assert archive.list_end_cuts()[0] == first_cut


def test_renewal_and_pruning_erase_a_deleted_value(cluster, archive):
    def has_value(value):
        """Decompresses every frame of every object."""
        frame_start = b"\x28\xb5\x2f\xfd"
        return any(value in subprocess.run(["zstd", "--decompress", "--stdout"], check=False,
                                           input=frame_start + frame, capture_output=True).stdout
                   for path in list_objects(archive)
                   for frame in path.read_bytes().split(frame_start)[1:])

    set_records(cluster, "in a base", 1)
    archive.start_archiver()
    archive.wait_for_new_cut()
    set_records(cluster, "in a segment", 1)
    set_records(cluster, "remains")
    archive.run_command("archive", "renew", archive.url)
    archive.kill_archivers()
    (archive.path / "incomplete" / "XYZ123").write_text("of a killed archiver")
    assert has_value(b"in a base") and has_value(b"in a segment")
    archive.run_command("archive", "prune", archive.url, "--retention=0s")
    assert not has_value(b"in a base") and not has_value(b"in a segment")
    assert list_objects(archive, "incomplete") == []
    assert list_values(archive, "latest") == {"remains"}
    archive.start_archiver()
    assert list_values(archive, archive.wait_for_new_cut()) == {"remains"}


@pytest.mark.parametrize("arguments, expected_error", [
    (["export", "--archive=file:///x"], "requires --at"),
    (["export", "--at=latest"], "requires --archive"),
    (["export", "--archive=file:///x", "--at=yesterday"], "expected a time such as"),
    (["export", "--archive=file:///x", "--at=latest", "--backup=y"], "excludes"),
    (["archive", "verify", "/path"], "must be file:///PATH"),
    (["archive", "prune", "file:///x", "--retention=7d"], "expected a duration"),
    (["archive", "prune", "file:///x", "--retention=-1s"], "expected a duration")])
def test_refuses_bad_arguments(arguments, expected_error):
    result = subprocess.run([BIN_DIRECTORY / "tandemkv", *arguments], capture_output=True,
                            text=True, check=False)
    assert result.returncode > 0 and expected_error in result.stderr
