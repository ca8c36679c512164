"""An archive and a standby across splits of shards."""

import time

import pytest
import tandemkv

from archive_support import Archive, wait_for_condition
from cluster_fixtures import run_cluster
from sample_records import export_cluster, write_all_types
from trade_ledger import TradeLedger


@pytest.fixture
def cluster(request):
    with run_cluster("--nodes=3", "--shards=2", *getattr(request, "param", [])) as cluster:
        yield cluster


@pytest.fixture
def session(cluster):
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        yield client.open_session()


@pytest.fixture
def archive(cluster, tmp_path):
    with Archive(cluster, tmp_path) as archive:
        yield archive


def split_shards(cluster, shard_count):
    cluster.run_client_command("shard", "split", "--to", str(shard_count))


def test_children_need_no_base_and_leave_no_gap(cluster, session, archive):
    write_all_types(session, 0)
    split_shards(cluster, 3)  # Before the archive.
    with TradeLedger(cluster.config_path).run_sessions() as ledger:
        for part in ("1/2", "2/2"):
            archive.start_archiver("--part", part, "--base-interval=800000h")
        archive.wait_for_new_cut()
        split_shards(cluster, 6)
        write_all_types(session, 1)
        archive.kill_archivers()
        split_shards(cluster, 12)  # Also of children whose own splits are not archived yet.
        write_all_types(session, 3)
        archive.run_command("archive", "repartition", archive.url, "1")
        archive.start_archiver("--base-interval=800000h")
        archive.wait_for_new_cut()
    cut = archive.wait_for_new_cut()
    assert archive.export_records(cut) == export_cluster(cluster)
    assert "Shards:    12" in archive.run_command("archive", "status", archive.url).stdout
    log = archive.log_path.read_text()
    assert log.count("created a base") == 3 and "gap" not in log
    counts = [archive.check_ledger(ledger, f"cut:{number}")
              for number in range(1, int(cut.removeprefix("cut:")) + 1)]
    assert counts == sorted(counts)
    archive.run_command("archive", "verify", archive.url)

    expected_lines = export_cluster(cluster, "--prefix", "{guild}:")
    write_all_types(session, 4)
    cluster.run_client_command("restore", "--archive", archive.url, "--at", cut,
                               "--prefix", "{guild}:")
    assert export_cluster(cluster, "--prefix", "{guild}:") == expected_lines
    archive.run_command("archive", "renew", archive.url)
    archive.run_command("archive", "prune", archive.url, "--retention=0s")
    assert len(list((archive.path / "bases").glob("*/*"))) == 12
    assert archive.export_records("latest") == export_cluster(cluster)


@pytest.mark.parametrize("cluster", [[
    "--set=settings.history_bytes=0", "--set=settings.checkpoint_wal_bytes=2MiB",
    "--set=settings.retained_log_bytes=1MiB"]], indirect=True)
def test_a_split_within_a_gap_gives_the_children_bases(cluster, session, archive):
    archive.start_archiver()
    archive.wait_for_new_cut()
    archive.kill_archivers()
    split_shards(cluster, 5)
    for seed in range(3, 9):
        write_all_types(session, seed)
    archive.start_archiver()
    assert archive.export_records(archive.wait_for_new_cut()) == export_cluster(cluster)
    assert "the archive has a gap" in archive.log_path.read_text()
    assert len(list((archive.path / "bases").iterdir())) == 5


def test_a_standby_follows_while_both_clusters_split(cluster, session, archive):
    with run_cluster("--nodes=1", "--shards=3") as standby:
        with TradeLedger(cluster.config_path).run_sessions() as ledger:
            archive.start_archiver()
            for part in ("1/2", "2/2"):
                archive.start_applier(standby, "--part", part)
            wait_for_condition(lambda: archive.log_path.read_text().count("standby follows") == 2)
            for seed, shard_count in ((0, 4), (1, 7)):
                split_shards(cluster, shard_count)
                write_all_types(session, seed)
                split_shards(standby, shard_count + 1)
                archive.wait_for_new_cut()
            standby.run_client_command("standby", "promote", archive.url, "--planned")
        assert export_cluster(standby) == export_cluster(cluster)
        ledger.check_export("".join(standby.run_client_command("export", "--prefix", prefix)
                                    for prefix in ("ledger:", "idempotency:v2:")),
                            time.time() + 60, time.time())
