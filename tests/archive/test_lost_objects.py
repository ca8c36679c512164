"""A store that lacks what the archiver has written, and writes after the last manifest."""

import json
import os
import re
import shutil
import urllib.request

import pytest

from archive_support import wait_for_condition
from cluster_fixtures import reserve_ports, run_cluster
from single_node_fixtures import list_objects, list_values, set_records

pytest_plugins = ["single_node_fixtures"]


def read_metric(port, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{port}/metrics") as reply:
        return float(re.search(rf"^tandemkv_{name} (\S+)", reply.read().decode(), re.M)[1])


def test_continues_after_its_mount_point_was_empty(cluster, archive, tmp_path):
    archive.start_archiver()
    archive.wait_for_new_cut()
    archive.path.rename(tmp_path / "volume")
    archive.path.mkdir(exist_ok=True)
    set_records(cluster, "meanwhile")
    wait_for_condition(lambda: re.search("no longer has the archive|has lost object identity",
                                         archive.log_path.read_text()))
    archive.path.rename(tmp_path / "mount-point")
    (tmp_path / "volume").rename(archive.path)
    assert list_values(archive, archive.wait_for_new_cut()) == {"meanwhile"}
    assert "Verified" in archive.run_command("archive", "verify", archive.url).stdout


@pytest.mark.parametrize("archiver_count", [1, 2])
def test_repeats_what_a_reverted_volume_has_lost(cluster, archive, tmp_path, archiver_count):
    for _ in range(archiver_count):
        archive.start_archiver()
    archive.wait_for_new_cut()
    # In this order, the copy has all that its manifests need.
    for directory in ("manifests", "segments", "bases"):
        shutil.copytree(archive.path / directory, tmp_path / "snapshot" / directory)
    shutil.copy(archive.path / "identity", tmp_path / "snapshot")
    set_records(cluster, "lost")
    archive.run_command("archive", "renew", archive.url)
    archive.path.rename(tmp_path / "former")
    (tmp_path / "snapshot").rename(archive.path)
    set_records(cluster, "later", 10)
    assert list_values(archive, archive.wait_for_new_cut()) == {"lost", "later"}
    assert "the store has lost" in archive.log_path.read_text()


@pytest.mark.parametrize("pattern", ["segments/*/*/*", "bases/0/*/00000000", "bases/1/*/index"])
def test_takes_new_bases_after_the_loss_of_an_object(cluster, archive, pattern):
    set_records(cluster, "base")
    port = reserve_ports(1)
    archive.start_archiver(f"--metrics-address=127.0.0.1:{port}")
    archive.wait_for_new_cut()
    set_records(cluster, "log", 10)
    archive.wait_for_new_cut()
    path = max(archive.path.glob(pattern))
    archive.wait_for_new_cut()
    path.unlink()
    wait_for_condition(lambda: archive.run_command(
        "export", "--archive", archive.url, "--at=latest",
        is_expected_to_fail=None).returncode == 0)
    assert list_values(archive, "latest") == {"base", "log"}
    assert f"has lost object {path.relative_to(archive.path)}" in archive.log_path.read_text()
    assert read_metric(port, "archive_errors_total") > 0


def test_continues_after_the_loss_of_a_segment_that_no_manifest_follows(cluster, archive):
    archive.start_archiver()
    archive.wait_for_new_cut()
    early_manifests = list_objects(archive, "manifests")
    set_records(cluster, "after")
    archive.wait_for_new_cut()
    path = list_objects(archive, "segments")[-1]
    wait_for_condition(lambda: list_objects(archive, "segments")[-1] != path)
    archive.kill_archivers()
    for lost_path in {path, *list_objects(archive, "manifests")} - set(early_manifests):
        lost_path.unlink()
    assert path.name in archive.get_error("archive", "verify", archive.url)
    assert path.name in archive.run_command("export", "--archive", archive.url,
                                            "--at=latest").stderr
    archive.start_archiver()
    assert list_values(archive, archive.wait_for_new_cut()) == {"after"}
    assert "Verified" in archive.run_command("archive", "verify", archive.url).stdout


@pytest.mark.parametrize("repartition_count", [1, 2])
def test_takes_new_bases_after_the_loss_of_a_former_stream(cluster, archive, repartition_count):
    for number in range(repartition_count + 1):
        if number > 0:
            archive.kill_archivers()
            archive.run_command("archive", "repartition", archive.url, "1")
        archive.start_archiver()
        archive.wait_for_new_cut()
        set_records(cluster, str(number))
        archive.wait_for_new_cut()
    shutil.rmtree(archive.path / "segments" / f"{repartition_count - 1}-1-of-1")
    wait_for_condition(lambda: archive.run_command(
        "export", "--archive", archive.url, "--at=latest",
        is_expected_to_fail=None).returncode == 0)
    assert list_values(archive, "latest") == {str(repartition_count)}


def test_starts_no_stream_of_a_reverted_partitioning(cluster, archive, tmp_path):
    archive.start_archiver()
    archive.wait_for_new_cut()
    archive.kill_archivers()
    shutil.copytree(archive.path, tmp_path / "snapshot")
    set_records(cluster, "early")
    archive.run_command("archive", "repartition", archive.url, "1")
    archiver = archive.start_archiver()
    archive.wait_for_new_cut()
    archive.path.rename(tmp_path / "former")
    (tmp_path / "snapshot").rename(archive.path)
    assert archiver.wait(60) == 1
    set_records(cluster, "late")
    archive.start_archiver()
    archive.wait_for_new_cut()
    assert archive.export_records("latest", "--allow-incomplete") == \
        archive.export_records("latest")


def test_renewal_takes_bases_after_the_loss_of_an_earlier_renewal(cluster, archive):
    archive.start_archiver()
    archive.wait_for_new_cut()
    archive.run_command("archive", "renew", archive.url)
    shutil.rmtree(archive.path / "renewals")
    bases = set(archive.path.glob("bases/*/*/index"))
    archive.run_command("archive", "renew", archive.url)
    assert {path.parts[-3] for path in set(archive.path.glob("bases/*/*/index")) - bases} == \
        {"0", "1"}


def test_pruning_keeps_the_bases_of_a_child_that_the_first_cut_lacks(cluster, archive):
    set_records(cluster, "name")
    archive.start_archiver()
    archive.wait_for_new_cut()
    cluster.run_client_command("shard", "split", "--to=3")
    archive.wait_for_new_cut()
    archive.run_command("archive", "renew", archive.url)
    cut = archive.wait_for_new_cut()
    archive.run_command("archive", "renew", archive.url)
    archive.kill_archivers()
    archive.run_command("archive", "prune", archive.url, "--retention=168h")
    assert list_values(archive, cut) == {"name"}
    assert "Verified" in archive.run_command("archive", "verify", archive.url).stdout


with_fast_purge = pytest.mark.parametrize("cluster", [[
    "--set=settings.client_expiry=1s", "--set=settings.checkpoint_interval=1s"]], indirect=True)


@with_fast_purge
def test_keeps_reading_the_log_during_an_outage_of_the_store(cluster, archive, tmp_path):
    """The purge ends the nodes' history, as moves of all replicas do."""
    archive.start_archiver()
    archive.wait_for_new_cut()
    archive.path.rename(tmp_path / "unmounted")
    value = os.urandom(4096)  # Compression leaves it unchanged.
    set_records(cluster, value, 1)
    set_records(cluster, "meanwhile")
    cluster.run_client_command("purge")
    (tmp_path / "unmounted").rename(archive.path)
    assert list_values(archive, archive.wait_for_new_cut()) == {"meanwhile"}
    assert any(value[2000:2032] in path.read_bytes() for path in list_objects(archive, "segments"))


@with_fast_purge
def test_purge_keeps_the_history_that_no_archiver_has_read(cluster, archive):
    archive.start_archiver()
    archive.wait_for_new_cut()
    archive.kill_archivers()
    set_records(cluster, "meanwhile")
    assert "start `archive run`" in archive.get_error("purge", "--config", cluster.config_path)
    archive.start_archiver()
    assert list_values(archive, archive.wait_for_new_cut()) == {"meanwhile"}
    assert "the archive has a gap" not in archive.log_path.read_text()


def test_listing_fails_at_an_entry_of_unknown_type(archive):
    archive.start_archiver()
    archive.wait_for_new_cut()
    archive.kill_archivers()
    # No stat can follow this link.
    (archive.path / "manifests" / "0000000000001").symlink_to("0000000000001")
    assert "cannot list" in archive.get_error("export", "--archive", archive.url, "--at=latest")


def test_renewal_erases_what_the_archiver_has_yet_to_read(cluster, archive):
    """The renewal exists before the archiver has caught up, so no clock can make it too early."""
    archive.start_archiver()
    archive.wait_for_new_cut()
    archive.kill_archivers()
    secret = os.urandom(4096)  # Compression leaves it unchanged.
    set_records(cluster, secret)
    set_records(cluster, "remains")
    renewal = archive.start_process("archive", "renew", archive.url)
    wait_for_condition(lambda: list_objects(archive, "renewals"))
    archive.start_archiver()
    assert renewal.wait(60) == 0
    archive.kill_archivers()
    archive.run_command("archive", "prune", archive.url, "--retention=0s")
    assert not any(secret[2000:2032] in path.read_bytes() for path in list_objects(archive))


def test_reads_and_restores_a_lost_identity(cluster, archive):
    set_records(cluster, "name")
    archive.start_archiver()
    archive.wait_for_new_cut()
    archive.kill_archivers()
    identity = (archive.path / "identity").read_bytes()
    (archive.path / "identity").unlink()
    assert list_values(archive, "latest") == {"name"}
    archive.start_archiver()
    wait_for_condition((archive.path / "identity").exists)
    assert (archive.path / "identity").read_bytes() == identity


def test_reads_the_cuts_whose_manifests_are_lost(cluster, archive):
    set_records(cluster, "early")
    archive.start_archiver()
    archive.wait_for_new_cut()
    early_manifests = list_objects(archive, "manifests")
    set_records(cluster, "late")
    archive.wait_for_new_cut()
    cut = archive.wait_for_new_cut()
    archive.kill_archivers()
    for path in set(list_objects(archive, "manifests")) - set(early_manifests):
        path.unlink()
    assert list_values(archive, "latest") == list_values(archive, cut) == {"late"}
    assert "have no manifest" in archive.run_command("archive", "status", archive.url).stderr


def test_allow_incomplete_restores_the_writes_after_the_last_cut(cluster, archive):
    """Without its part, a shard has no later entry in the archive, as without a leader."""
    set_records(cluster, "early")
    archive.start_archiver("--part=1/2")
    second_part = archive.start_archiver("--part=2/2")
    archive.wait_for_new_cut()
    second_part.kill()
    second_part.wait()
    cluster.run_client_command("shard", "split", "--to=4")
    set_records(cluster, "late", 200)
    segment_count = len(list_objects(archive, "segments"))
    wait_for_condition(lambda: len(list_objects(archive, "segments")) > segment_count + 5)
    archive.kill_archivers()

    export = ["export", "--archive", archive.url, "--at=latest"]
    assert list_values(archive, "latest") == {"early"}
    assert "--allow-incomplete" in archive.run_command(*export).stderr
    result = archive.run_command(*export, "--allow-incomplete")
    assert re.findall(r"shard (\d+) .* may lack writes", result.stderr) == ["1"]
    values = [json.loads(line)["fields"]["name"] for line in result.stdout.splitlines()]
    assert 0 < values.count("early") < 20 and 70 < values.count("late") < 130
    with run_cluster("--nodes=1", "--shards=1") as target:
        archive.run_command("restore", "--config", target.config_path, *export[1:],
                            "--allow-incomplete")
        assert sorted(target.run_client_command("export").splitlines()) == \
            sorted(result.stdout.splitlines())
    assert "needs --at latest" in archive.get_error(*export[:3], "--at=cut:1", "--allow-incomplete")
