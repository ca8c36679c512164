"""Backups and exports of an idempotency key whose deadline is not assigned yet (X8)."""

import json
import signal
import time

import pytest
import tandemkv
from cluster_fixtures import run_cluster
from tandemkv import Request
from test_transfers import get_error, get_output

TIME_TO_LIVE_MS = 3_600_000


def execute_payment(cluster, time_to_live_ms=TIME_TO_LIVE_MS, amount=1):
    request = (Request().increment_field("wallet", "coins", amount)
               .set_idempotency_key("order", time_to_live_ms / 1000))
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        return client.open_session().execute_request(request)


def export_key(cluster, *options):
    return json.loads(get_output(cluster, "export", "--prefix=idempotency:v2:", *options))


def wait_for_deadline(cluster):
    end_time = time.monotonic() + 30
    while "time_to_live_ms" in (record := export_key(cluster)):
        assert time.monotonic() < end_time, record
    return record["expires_at_ms"]


@pytest.fixture(scope="module", name="backup_path")
def make_backup(tmp_path_factory):
    """The only node that runs has no clock quorum, so it cannot assign the deadline."""
    path = tmp_path_factory.mktemp("backup") / "unassigned"
    with run_cluster("--nodes=5", "--shards=1", "--set=replica_count=1") as cluster:
        status = json.loads(get_output(cluster, "status", "--json"))
        leaders = {shard["leader"] for shard in status["shards"]}
        for node_id in set(range(1, 6)) - leaders:
            cluster.signal_nodes(signal.SIGKILL, node_id)
        assert not execute_payment(cluster).is_repeat
        assert execute_payment(cluster).is_repeat
        get_output(cluster, "backup", path)
    return path


def test_time_to_live_counts_from_the_restore(backup_path):
    with run_cluster("--nodes=1", "--shards=3") as cluster:
        start_ms = time.time() * 1000
        get_output(cluster, "restore", backup_path)
        assert start_ms - 1 <= wait_for_deadline(cluster) - TIME_TO_LIVE_MS <= time.time() * 1000
        assert execute_payment(cluster).is_repeat


def test_repeated_restore_keeps_the_outcome(backup_path):
    with run_cluster("--nodes=1", "--shards=3") as cluster:
        time.sleep(1.5)  # The deadline then exceeds any that the source could have assigned.
        get_output(cluster, "restore", backup_path)
        wait_for_deadline(cluster)
        source_name = get_output(cluster, "verify-backup", backup_path).decode().split('"')[1]
        get_output(cluster, "restore", backup_path, "--overwrite", "--source-cluster", source_name)
        assert execute_payment(cluster).is_repeat


def test_export_has_the_time_to_live_and_import_assigns_it(backup_path):
    with run_cluster("--nodes=1", "--shards=2") as cluster:
        record = export_key(cluster, "--backup", backup_path)
        assert record["time_to_live_ms"] == TIME_TO_LIVE_MS
        start_ms = time.time() * 1000
        get_output(cluster, "import", input_bytes=json.dumps(record).encode())
        assert wait_for_deadline(cluster) >= start_ms - 1 + TIME_TO_LIVE_MS
        assert execute_payment(cluster).is_repeat
        line = json.dumps(record | {"key": "player:1"}).encode()
        assert "time_to_live_ms" in get_error(cluster, "import", input_bytes=line)


def test_import_keeps_a_later_use_of_the_key(backup_path):
    with run_cluster("--nodes=1", "--shards=2") as cluster:
        execute_payment(cluster, 2 * TIME_TO_LIVE_MS, amount=2)
        wait_for_deadline(cluster)
        line = json.dumps(export_key(cluster, "--backup", backup_path)).encode()
        get_output(cluster, "import", input_bytes=line)
        assert execute_payment(cluster, amount=2).is_repeat
