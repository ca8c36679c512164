"""A second cluster follows an archive, and is promoted."""

import contextlib
import json
import signal
import subprocess
import time

import pytest
from tandemkv import Request

from archive_support import Archive, wait_for_condition
from archive_times import parse_cut_times
from cluster_fixtures import run_cluster
from fake_time import set_offset, shift_clocks
from sample_records import export_cluster, write_all_types
from standby_fixtures import (get_promotion_error, open_session, promote_standby, wait_for_standby,
                              without_history)
from trade_ledger import TradeLedger

pytest_plugins = ["standby_fixtures"]


def export_ledger(cluster):
    return "".join(cluster.run_client_command("export", "--prefix", prefix)
                   for prefix in ("ledger:", "idempotency:v2:"))


@pytest.mark.parametrize("archive", ["file", "s3"], indirect=True)
def test_planned_switchover_keeps_every_acknowledged_write(primary, standby, archive):
    ledger = TradeLedger(primary.config_path)
    with open_session(primary) as session, ledger.run_sessions():
        write_all_types(session, 0)
        primary.run_client_command("config", "set", 'strong_only_fields=["gems"]')
        archive.start_archiver()
        appliers = [archive.start_applier(standby, f"--part={number}/2") for number in (1, 2, 2)]
        write_all_types(session, 1)
        wait_for_standby(standby, archive.wait_for_new_cut())
        for command in (["get", "round", "seed"], ["set", "round", "seed", "9"]):
            assert "not_primary" in archive.get_error(*command, "--config", standby.config_path)
        assert "no consistent state" in archive.get_error("export", "--config", standby.config_path)
        standby.restart_node(2)
        write_all_types(session, 2)
        promote_standby(archive, standby, "--planned")
    assert [applier.wait(30) for applier in appliers] == [0] * 3
    assert "not_primary" in archive.get_error("get", "key", "name", "--config", primary.config_path)
    assert primary.run_client_command("standby", "status") == "4 shards: fenced\n"
    assert export_cluster(standby) == export_cluster(primary)
    assert "gems" in standby.run_client_command("config", "get")
    trade_count = ledger.check_export(export_ledger(standby), time.time() + 60, time.time())

    # A repeat of a trade gets its outcome, and one that the fence has refused runs once.
    with open_session(standby) as session:
        for name in [*list(ledger.trades)[-40:], *list(ledger.trades)[:40]]:
            start_time, end_time, was_applied = ledger.trades[name]
            is_applied = ledger.execute_until_decided(session, ledger.requests[name])
            assert was_applied in (None, is_applied)
            ledger.trades[name] = (start_time, end_time, is_applied)
        write_all_types(session, 3)
    assert ledger.check_export(export_ledger(standby), time.time() + 60, time.time()) >= trade_count
    standby.run_client_command("shard", "compare")
    assert archive.start_applier(standby).wait(30) == 0
    assert standby.run_client_command("get", "round", "seed") == "3\n"


def test_interrupted_and_concurrent_promotions_apply_each_lock_once(primary, standby, archive):
    """Without pauses, nearly every cut has the locks of trades, and their pending fees."""
    archiver = archive.start_archiver()
    archive.start_applier(standby)
    ledger = TradeLedger(primary.config_path, trader_count=12, pause_seconds=0)
    with ledger.run_sessions():
        wait_for_standby(standby, archive.wait_for_new_cut())
        archive.wait_for_new_cut()
        archiver.kill()
    command = ["standby", "promote", archive.url, "--config", standby.config_path,
               "--primary-is-down"]
    for delay_seconds in (0.03, 0.05, 0.07, 0.1, 0.15):
        process = archive.start_process(*command)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(delay_seconds)
        process.kill()
    processes = [archive.start_process(*command) for _ in range(2)]
    cut = promote_standby(archive, standby, "--primary-is-down")
    assert [process.wait(60) for process in processes] == [0, 0]
    assert export_cluster(standby) == archive.export_records(cut)
    export = archive.run_command("export", "--archive", archive.url, "--at", cut)
    ledger.check_export(export_ledger(standby), *parse_cut_times(export.stderr))

    # The primary has kept serving, since no archiver ran. Its later writes can be listed.
    primary.run_client_command("set", "late", "field", "1")
    archive.start_archiver()
    wait_for_condition(
        lambda: primary.run_client_command("standby", "status") == "4 shards: fenced\n")
    assert len(archive.export_records(archive.wait_for_new_cut(), "--prefix", "late")) == 1
    archive.kill_archivers()
    assert primary.run_client_command("standby", "unfence") == "4 shards: primary\n"
    assert primary.run_client_command("get", "late", "field") == "1\n"


def test_a_drill_leaves_the_primary_and_only_one_standby_takes_over(primary, standby, archive):
    primary.run_client_command("set", "player", "name", "Ada")
    archive.start_archiver()
    archive.start_applier(standby)
    wait_for_standby(standby, archive.wait_for_new_cut())
    with run_cluster("--nodes=1", "--shards=3") as first, \
            run_cluster("--nodes=1", "--shards=3") as second:
        for cluster in (first, second):
            archive.start_applier(cluster)
        promote_standby(archive, standby, "--drill")
        primary.run_client_command("set", "player", "name", "Eve")
        cut = archive.wait_for_new_cut()
        assert standby.run_client_command("get", "player", "name") == "Ada\n"
        assert primary.run_client_command("standby", "status") == "4 shards: primary\n"
        for cluster in (first, second):
            wait_for_standby(cluster, cut)
        promote_standby(archive, first)
        assert "already taken over" in archive.get_error(
            "standby", "promote", archive.url, "--config", second.config_path)
        assert "only a promotion" in archive.get_error(
            "standby", "unfence", "--config", second.config_path)


def start_switchover(archive, standby, expected_progress):
    """Returns the process, once it has printed expected_progress or has exited."""
    offset = len(archive.log_path.read_text())
    process = archive.start_process("standby", "promote", archive.url, "--config",
                                    standby.config_path, "--planned")
    wait_for_condition(lambda: process.poll() is not None or
                       expected_progress in archive.log_path.read_text()[offset:])
    return process


def test_a_switchover_takes_no_cut_of_an_earlier_fence(primary, standby, archive):
    archiver, _ = archive.start_archiver(), archive.start_applier(standby)
    primary.run_client_command("standby", "fence")
    assert "is fenced" in archive.get_error("purge", "--config", primary.config_path)
    wait_for_standby(standby, archive.wait_for_new_cut())
    archiver.kill()
    # The archiver will find more fenced cuts in the log, before the write.
    for number in range(3):
        primary.run_client_command("backup", primary.directory / f"backup-{number}")
    primary.run_client_command("standby", "unfence")
    primary.run_client_command("set", "late", "field", "1")
    switchover = start_switchover(archive, standby, "waiting for the reply of an archiver")
    assert switchover.poll() is None and not (archive.path / "promotion").exists()
    archive.start_archiver()
    assert switchover.wait(60) == 0
    assert standby.run_client_command("get", "late", "field") == "1\n"
    assert primary.run_client_command("standby", "status") == "4 shards: fenced\n"


def test_a_switchover_with_a_slow_clock_takes_no_cut_of_an_earlier_fence(
        primary, standby, archive, tmp_path):
    """The archiver's last cuts are fenced, and arrive after the start of the command."""
    archiver, applier = archive.start_archiver(), archive.start_applier(standby)
    primary.run_client_command("standby", "fence")
    wait_for_standby(standby, archive.wait_for_new_cut())
    applier.kill()
    applier.wait()
    manifest_paths = list((archive.path / "manifests").glob("*/*"))
    archive.wait_for_new_cut()
    archiver.kill()
    archiver.wait()
    hidden_paths = {path: path.rename(tmp_path / path.name)
                    for path in sorted((archive.path / "manifests").glob("*/*"))
                    if path not in manifest_paths}
    primary.run_client_command("standby", "unfence")
    primary.run_client_command("set", "late", "field", "1")
    with shift_clocks(archive.environment, set_offset(tmp_path / "offset", "-1h")):
        switchover = start_switchover(archive, standby, "waiting for the reply of an archiver")
    for path, hidden_path in hidden_paths.items():
        hidden_path.rename(path)
    archive.start_applier(standby)
    wait_for_standby(standby, f"cut:{archive.list_end_cuts()[1][1]}")
    archive.start_archiver()
    assert switchover.wait(60) == 0
    assert standby.run_client_command("get", "late", "field") == "1\n"
    assert primary.run_client_command("standby", "status") == "4 shards: fenced\n"


@pytest.mark.parametrize("is_fenced_again", [False, True])
def test_a_repeated_switchover_fails_once_the_primary_was_unfenced(
        primary, standby, archive, is_fenced_again):
    archiver = archive.start_archiver()
    archive.start_applier(standby)
    wait_for_standby(standby, archive.wait_for_new_cut())
    cut = promote_standby(archive, standby, "--planned")
    primary.run_client_command("shard", "split", "0")
    assert promote_standby(archive, standby, "--planned") == cut
    archiver.kill()
    archiver.wait()
    primary.run_client_command("standby", "unfence")
    primary.run_client_command("set", "late", "field", "1")
    if is_fenced_again:
        primary.run_client_command("standby", "fence")
    archive.start_archiver()
    for options in (["--planned"], []):
        error = get_promotion_error(archive, standby, *options)
        assert "was unfenced after " + cut in error and "standby unfence" in error
    assert promote_standby(archive, standby, "--primary-is-down") == cut


def test_a_running_archiver_fences_an_unfenced_primary_again(primary, standby, archive):
    archive.start_archiver()
    archive.start_applier(standby)
    wait_for_standby(standby, archive.wait_for_new_cut())
    promote_standby(archive, standby, "--planned")
    primary.run_client_command("standby", "unfence")
    wait_for_condition(
        lambda: primary.run_client_command("standby", "status") == "4 shards: fenced\n")


@pytest.mark.parametrize("first_options, refused_options, expected_error", [
    (["--drill"], [[], ["--planned"]], "needs a new standby"),
    ([], [["--planned"]], "may lack writes")])
def test_a_repeated_promotion_claims_no_further_guarantee(
        standby, archive, first_options, refused_options, expected_error):
    archive.start_archiver()
    archive.start_applier(standby)
    wait_for_standby(standby, archive.wait_for_new_cut())
    cut = promote_standby(archive, standby, *first_options)
    for options in refused_options:
        assert expected_error in archive.get_error(
            "standby", "promote", archive.url, "--config", standby.config_path, *options)
    assert promote_standby(archive, standby, *first_options) == cut


def test_a_standby_that_is_behind_does_not_fence_the_primary(primary, standby, archive):
    archive.start_archiver()
    applier = archive.start_applier(standby)
    wait_for_standby(standby, archive.wait_for_new_cut())
    applier.kill()
    switchover = start_switchover(archive, standby, "waiting for the standby to reach")
    assert switchover.poll() is None
    switchover.kill()
    archive.run_command("archive", "renew", archive.url)
    archive.run_command("archive", "prune", archive.url, "--retention=0s")
    for options in (["--planned"], []):
        assert "the standby cannot reach" in archive.get_error(
            "standby", "promote", archive.url, "--config", standby.config_path, *options)
    assert not (archive.path / "promotion").exists()
    assert primary.run_client_command("standby", "status") == "4 shards: primary\n"


def test_refuses_a_second_archive_of_its_primary(primary, standby, archive, tmp_path):
    """After a return of the primary to its copy, that has other entries at the same indexes."""
    (tmp_path / "second").mkdir()
    with Archive(primary, tmp_path / "second") as second:
        second.start_archiver()
        second.wait_for_new_cut()
        archive.start_archiver()
        archive.start_applier(standby)
        wait_for_standby(standby, archive.wait_for_new_cut())
        archive.kill_archivers()
        for command in ("promote", "follow"):
            assert "has followed another archive" in second.get_error(
                "standby", command, second.url, "--config", standby.config_path)
    archive.url = f"file://{archive.path.rename(tmp_path / 'moved')}"
    promote_standby(archive, standby, "--primary-is-down")


def test_reads_and_changes_roles_during_splits(primary, archive):
    split = archive.start_process("shard", "split", "--to=12", "--config", primary.config_path)
    while split.poll() is None:
        for command, role in (("fence", "fenced"), ("status", "fenced"), ("unfence", "primary")):
            assert primary.run_client_command("standby", command).split()[1:] == ["shards:", role]
    assert split.returncode == 0


def test_stops_no_cluster_that_has_data(primary, standby, archive):
    standby.run_client_command("set", "player", "name", "Ada")
    archive.start_archiver()
    archive.wait_for_new_cut()
    follow = ["standby", "follow", archive.url, "--config"]
    for part in ("1/2", "2/2"):
        assert 'has key "player"' in archive.get_error(*follow, standby.config_path, "--part", part)
    assert "that of the archive" in archive.get_error(*follow, primary.config_path)
    assert "has no cut" in archive.get_error(
        "standby", "promote", archive.url, "--config", standby.config_path)
    assert standby.run_client_command("standby", "status") == "3 shards: primary\n"
    assert primary.run_client_command("standby", "status") == "4 shards: primary\n"


@without_history
def test_follows_through_an_erasure_and_stops_before_a_gap(primary, standby, archive):
    def set_name(name, repeat_count=1):
        with open_session(primary) as session:
            for _ in range(repeat_count):
                session.execute_request(Request().set_field("player", "name", name))

    archiver, applier = archive.start_archiver(), archive.start_applier(standby)
    archive.wait_for_new_cut()
    archive.run_command("archive", "renew", archive.url)
    wait_for_standby(standby, archive.wait_for_new_cut())
    standby.run_client_command("purge")
    applier.send_signal(signal.SIGSTOP)
    set_name("before")
    archive.wait_for_new_cut()
    archive.run_command("archive", "prune", archive.url, "--retention=0s")
    archiver.kill()
    set_name("x" * 500_000, 100)
    set_name("after")
    archive.start_archiver()
    archive.wait_for_new_cut()
    applier.send_signal(signal.SIGCONT)
    wait_for_condition(lambda: "a gap of the archive follows" in archive.log_path.read_text())
    assert "would lose writes" in archive.get_error(
        "standby", "promote", archive.url, "--config", standby.config_path, "--planned")
    assert primary.run_client_command("get", "player", "name") == "after\n"
    promote_standby(archive, standby)
    assert [json.loads(line)["fields"] for line in export_cluster(standby)] == [{"name": "before"}]


def test_status_and_tools_name_a_fence(primary, archive):
    primary.run_client_command("standby", "fence")
    result = archive.run_command("status", "--check", "--config", primary.config_path,
                                 is_expected_to_fail=True)
    assert "FENCED" in result.stdout
    assert json.loads(primary.run_client_command("status", "--json"))["fenced_shard_count"] == 4
    for command in ("scan", "delete-prefix"):
        assert "not_primary" in archive.get_error(command, "a", "--config", primary.config_path)
    primary.run_client_command("standby", "unfence")
    assert json.loads(primary.run_client_command("status", "--json"))["fenced_shard_count"] == 0
