"""Restores and exports of an archive, in a directory and in a bucket."""

import contextlib
import json
import signal
import time

import pytest
import tandemkv
from tandemkv import Request

from archive_support import SECRET_KEY, Archive, run_minio
from archive_times import format_time, parse_cuts
from cluster_fixtures import run_cluster
from sample_records import export_cluster, write_all_types
from trade_ledger import TradeLedger


@pytest.fixture
def cluster():
    with run_cluster("--nodes=3", "--shards=4", "--set=settings.expiry_step_cells=64") as cluster:
        yield cluster


@pytest.fixture
def session(cluster):
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        yield client.open_session()


@pytest.fixture
def archive(request, cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        location = ()
        if getattr(request, "param", "file") == "s3":
            location = ("s3://bucket/game", stack.enter_context(run_minio(tmp_path / "minio")))
        yield stack.enter_context(Archive(cluster, tmp_path, *location))


@pytest.mark.parametrize("archive", ["file", "s3"], indirect=True)
def test_each_time_has_exactly_the_records_of_that_time(cluster, session, archive):
    write_all_types(session, 0)
    cluster.run_client_command("config", "set", 'strong_only_fields=["coins"]')
    for part in ("1/2", "2/2"):
        archive.start_archiver("--part", part)
    states = []
    for seed in (1, 2, 3):
        archive.wait_for_new_cut()
        states.append((format_time(time.time()), export_cluster(cluster)))
        write_all_types(session, seed)
        if seed == 1:
            archive.run_command("archive", "renew", archive.url)
    last_cut = archive.wait_for_new_cut()
    for time_text, expected_lines in [*states, (last_cut, export_cluster(cluster))]:
        assert archive.export_records(time_text) == expected_lines
    time_text, expected_lines = states[2]
    assert archive.export_records(time_text, "--prefix", "{guild}:1") == [
        line for line in expected_lines if json.loads(line)["key"].startswith("{guild}:1")] != []
    assert len(parse_cuts(archive.run_command("archive", "verify", archive.url).stdout)) == 2

    with run_cluster("--nodes=1", "--shards=7") as target:
        restore = ["restore", "--config", target.config_path, "--archive", archive.url]
        assert "different cuts" in archive.get_error(*restore, "--at=latest", "--part=1/2")
        for part in ("1/3", "2/3", "3/3"):
            output = archive.run_command(*restore, "--at", time_text, "--part", part).stdout
            assert "also needs the other parts" in output
        assert export_cluster(target) == expected_lines
        assert "coins" in target.run_client_command("config", "get")
        assert "not empty" in archive.get_error(*restore, "--at=latest")
        assert "--source-cluster" in archive.get_error(*restore, "--at=latest", "--overwrite")


def test_rolls_back_only_the_selected_keys(cluster, session, archive):
    def set_coins(coins, keys):
        for key in keys:
            session.execute_request(Request().set_integer(key, "coins", coins))

    keys = ["player:1", "player:12", "guild:1", "guild:2", "other"]
    set_coins(1, keys)
    archive.start_archiver()
    archive.wait_for_new_cut()
    set_coins(2, keys[::2])
    cut = archive.wait_for_new_cut()
    set_coins(3, [*keys, "guild:3"])
    restore = ["restore", "--archive", archive.url, "--at", cut]
    output = cluster.run_client_command(*restore, "--key", "player:1", "--prefix", "guild:")
    assert output.endswith("in one transaction.\n")
    assert {record["key"]: record["fields"]["coins"]
            for record in map(json.loads, export_cluster(cluster))} == {
        "player:1": "2", "player:12": "3", "guild:1": "2", "guild:2": "1", "other": "3"}
    assert "Restored 5 records" in cluster.run_client_command(*restore, "--overwrite")
    assert export_cluster(cluster) == archive.export_records(cut)


@pytest.mark.parametrize("archive", ["file", "s3"], indirect=True)
def test_every_cut_is_consistent_beside_duplicates_kills_and_new_parts(cluster, archive):
    with TradeLedger(cluster.config_path).run_sessions() as ledger:
        for part in ("1/2", "1/2", "2/2", "2/2"):
            archive.start_archiver("--part", part, "--base-interval=3s")
        archive.wait_for_new_cut()
        archive.processes[0].kill()
        archive.processes[2].send_signal(signal.SIGSTOP)
        cluster.restart_node(1)
        archive.wait_for_new_cut()
        archive.processes[2].send_signal(signal.SIGCONT)
        archive.wait_for_new_cut()
        assert "archive has 2 parts" in archive.get_error(
            "archive", "run", archive.url, "--config", cluster.config_path)
        archive.run_command("archive", "repartition", archive.url, "3")
        assert [process.wait(30) for process in archive.processes[1:]] == [1] * 3
        assert "needs processes with --part N/3" in archive.log_path.read_text()
        for part in ("1/3", "2/3", "3/3"):
            archive.start_archiver("--part", part)
        archive.wait_for_new_cut()
    archive.wait_for_new_cut()
    archive.kill_archivers()
    counts = [archive.check_ledger(ledger, f"cut:{number}")
              for number in range(1, archive.list_end_cuts()[1][1] + 1)]
    assert counts == sorted(counts) and len(set(counts)) > 5
    assert "gap" not in archive.log_path.read_text()
    archive.run_command("archive", "verify", archive.url)


@pytest.mark.parametrize("archive", ["s3"], indirect=True)
def test_names_wrong_credentials_and_a_wrong_bucket(cluster, archive):
    run = ["archive", "run", "--config", cluster.config_path]
    assert "NoSuchBucket" in archive.get_error(*run, "s3://absent/game")
    assert "is no archive" in archive.get_error("export", "--archive", archive.url, "--at=latest")
    archive.environment["AWS_SECRET_ACCESS_KEY"] = f"not-{SECRET_KEY}"
    for command in (run, ["archive", "verify"], ["export", "--at=latest", "--archive"]):
        error = archive.get_error(*command, archive.url)
        assert "unauthorized" in error and "SignatureDoesNotMatch" in error
        assert SECRET_KEY not in error
    assert 'cut_interval="0' in cluster.run_client_command("config", "get")
