"""Deadlines on real processes, some of which have a wrong clock."""

import asyncio
import json
import signal
import subprocess
import time
import urllib.request

import pytest
from cluster_fixtures import BIN_DIRECTORY, reserve_ports
from fake_time import report_clock_error, set_offset, shift_clocks
from tandemkv import AsyncClient, Client, ConditionFailedError, Request

DAY_SECONDS = 24 * 3600
UNSHARE_TIME = ["unshare", "--map-current-user", "--time", "--fork"]


def wait_for_clock_problems(cluster, expected_problems):
    deadline = time.monotonic() + 30
    while True:
        status = json.loads(cluster.run_client_command("status", "--json"))
        problems = {node["id"]: node["clock_problem"]
                    for node in status["nodes"] if node["clock_problem"]}
        if (problems == expected_problems and status["is_healthy"] == (not problems)
                and not any(shard["problem"] for shard in status["shards"])
                and all(node["leader_count"] > 0 for node in status["nodes"])):
            return
        assert time.monotonic() < deadline, json.dumps(status)
        time.sleep(0.1)


def fetch_metrics(address):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics") as response:
        lines = response.read().decode().splitlines()
    return {line.split()[0]: float(line.split()[-1]) for line in lines if not line.startswith("#")}


def write_records(session, keys, time_to_live):
    for key in keys:
        session.execute_request(Request().set_field(key, "field", 1).set_expiry(key, time_to_live))


def make_payment(key):
    return Request().increment_field(key, "coins", 500).set_idempotency_key(key, DAY_SECONDS)


@pytest.mark.parametrize("offset, direction", [("+25h", "ahead of"), ("-25h", "behind")])
@pytest.mark.parametrize("is_wrong_at_start, shifts_monotonic_clock",
                         [(False, False), (True, False), (False, True)])
def test_node_with_wrong_clock_keeps_deadlines_and_is_reported(
        make_cluster, tmp_path, offset, direction, is_wrong_at_start, shifts_monotonic_clock):
    cluster = make_cluster("--nodes", "3", "--shards", "6",
                           "--set", "settings.leader_return_delay=500ms")
    metrics_address = f"127.0.0.1:{reserve_ports(1)}"
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        "\nid = 2\n", f'\nid = 2\nmetrics_address = "{metrics_address}"\n'))
    old_keys, new_keys, short_keys = ([f"{prefix}:{index}" for index in range(50)]
                                      for prefix in ("old", "new", "short"))
    with Client(cluster.config_path, default_timeout=20) as client:
        session = client.open_session()
        start_time = time.time()
        write_records(session, old_keys, DAY_SECONDS)
        for key in old_keys:
            session.execute_request(make_payment(key))
        offset_path = set_offset(tmp_path / "offset", offset if is_wrong_at_start else "+0")
        with shift_clocks(cluster.environment, offset_path, shifts_monotonic_clock):
            cluster.restart_node(2)
        set_offset(offset_path, offset)
        problem = f"its clock is 90000.0 s {direction} the cluster time"
        wait_for_clock_problems(cluster, {2: problem})
        with pytest.raises(subprocess.CalledProcessError) as error:
            cluster.run_client_command("status", "--check")
        assert f"node 2: {problem}" in error.value.stdout
        metrics = fetch_metrics(metrics_address)
        assert metrics["tandemkv_clock_problem"] == 1
        assert abs(metrics["tandemkv_clock_error_seconds"]) == pytest.approx(90000, abs=1)

        write_records(session, new_keys, DAY_SECONDS)
        write_records(session, short_keys, 0.1)
        for key in old_keys + new_keys:
            deadline_ms = session.execute_request(
                Request().require_record(key).get_expiry(key)).results[1].get_integer()
            assert start_time - 1 <= deadline_ms / 1000 - DAY_SECONDS <= time.time() + 1
        assert all(session.execute_request(make_payment(key)).is_repeat for key in old_keys)
        time.sleep(1.1)
        for key in short_keys:
            session.execute_request(Request("causal").require_no_record(key))

    set_offset(offset_path, "+0")
    wait_for_clock_problems(cluster, {})


@pytest.mark.parametrize("offset", ["-120", "+120", "-20y", "+20y"])
def test_time_to_live_does_not_depend_on_clock_of_client(make_cluster, tmp_path, offset):
    cluster = make_cluster("--nodes", "1", "--shards", "2")
    start_time = time.time()
    with shift_clocks(cluster.environment, set_offset(tmp_path / "offset", offset)):
        cluster.run_client_command("set", "lock", "owner", "server:1")
        cluster.run_client_command("set-expiry", "lock", "60000")
        deadline_ms = int(cluster.run_client_command("get-expiry", "lock"))
        time_to_live_ms = int(cluster.run_client_command("get-time-to-live", "lock"))
        assert cluster.run_client_command("scan").split() == ["lock"]
    assert start_time <= deadline_ms / 1000 - 60 <= time.time()
    assert deadline_ms - time.time() * 1000 <= time_to_live_ms <= 60000


def test_export_lists_no_expired_record_while_two_clocks_disagree(make_cluster, tmp_path):
    cluster = make_cluster("--nodes", "2", "--shards", "2")
    cluster.run_client_command("set", "login", "server", "1")
    cluster.run_client_command("set-expiry", "login", str(1000 * DAY_SECONDS))
    with shift_clocks(cluster.environment, set_offset(tmp_path / "offset", "+25h")):
        cluster.restart_node(2)
    # Node 2 may be right, so the record may have expired.
    deadline = time.monotonic() + 60
    while True:
        with pytest.raises(subprocess.CalledProcessError) as error:
            cluster.run_client_command("export", str(tmp_path / "records.jsonl"))
        if "cannot tell whether" in error.value.stderr:
            break
        assert time.monotonic() < deadline, error.value.stderr
        time.sleep(0.1)

    backup_path = str(tmp_path / "backup")
    assert cluster.run_client_command("backup", backup_path).endswith(" UTC or later.\n")
    with pytest.raises(subprocess.CalledProcessError) as error:
        cluster.run_client_command("export", "--backup", backup_path)
    assert 'the backup cannot tell whether key "login" had expired' in error.value.stderr
    assert "Would restore 1 records" in cluster.run_client_command(
        "restore", backup_path, "--overwrite", "--dry-run")


def test_backup_names_no_time_while_only_node_waits_for_ntp(make_cluster, tmp_path):
    cluster = make_cluster("--nodes", "1", "--shards", "2")
    cluster.run_client_command("set", "player:1", "coins", "5")
    backup_path = str(tmp_path / "backup")
    cluster.signal_nodes(signal.SIGKILL)
    for path in cluster.runtime_directory.glob("*.clock"):
        path.unlink()
    # `cluster start` would confirm the clock.
    with (report_clock_error(cluster.environment, 16),
          subprocess.Popen([BIN_DIRECTORY / "tandemkv", "server", "--config", cluster.config_path,
                            "--node-id=1", "--data-directory", cluster.directory / "node-1/data"],
                           env=cluster.environment) as node):
        try:
            cluster.run_client_command("get", "player:1", "coins", "--timeout-ms=60000")
            assert "clock confirm" in cluster.run_client_command("status")
            output = cluster.run_client_command("backup", backup_path)
        finally:
            node.kill()
    assert output.endswith(" as of an unknown time.\n")
    assert " as of an unknown time" in cluster.run_tandemkv("verify-backup", backup_path)


@pytest.mark.parametrize("offset, time_to_live_ms, difference_count",
                         [("+25h", 3600_000, 1), ("-25h", 5000, 0)])
def test_rollback_does_not_depend_on_clock_of_client(make_cluster, tmp_path, offset,
                                                     time_to_live_ms, difference_count):
    cluster = make_cluster("--nodes", "1", "--shards", "2")
    backup_path = str(tmp_path / "backup")
    cluster.run_client_command("set", "login:1", "server", "1")
    cluster.run_client_command("set", "login:2", "server", "1")
    cluster.run_client_command("set-expiry", "login:2", str(time_to_live_ms))
    cluster.run_client_command("backup", backup_path)
    if difference_count > 0:
        cluster.run_client_command("delete-prefix", "login:2")
    while "login:2" in cluster.run_client_command("scan"):
        time.sleep(0.1)
    with shift_clocks(cluster.environment, set_offset(tmp_path / "offset", offset)):
        output = cluster.run_client_command("restore", backup_path, "--prefix=login:", "--dry-run")
    assert f"of which {difference_count} differ" in output


def test_no_transaction_that_starts_after_deadline_finds_locked_record(config_path):
    async def buy_until_expiry(client, player, deadline):
        session = client.open_session()
        purchase_count = 0
        while True:
            start_time = time.time()
            try:
                await session.execute_request(
                    Request().increment_field(player, "count", 1).require_exists("offer", "price"))
            except ConditionFailedError:
                assert time.time() >= deadline
                return purchase_count
            assert start_time < deadline
            purchase_count += 1

    async def run_buyers():
        async with AsyncClient(config_path, default_timeout=20) as client:
            reply = await client.open_session().execute_request(
                Request().set_field("offer", "price", 5).set_expiry("offer", 2).get_expiry("offer"))
            deadline = reply.results[2].get_integer() / 1000
            return await asyncio.gather(*(buy_until_expiry(client, f"player:{index}", deadline)
                                          for index in range(64)))

    assert sum(asyncio.run(run_buyers())) > 0


def test_leader_hides_expired_records_after_its_clocks_stood_still(make_cluster, tmp_path):
    suspension_seconds = 4
    cluster = make_cluster("--nodes", "3", "--shards", "6",
                           "--set", "settings.leader_return_delay=500ms")
    offset_path = set_offset(tmp_path / "offset", "+0")
    with shift_clocks(cluster.environment, offset_path, shifts_monotonic_clock=True):
        cluster.restart_node(2)
    wait_for_clock_problems(cluster, {})
    keys = [f"offer:{index}" for index in range(30)]

    async def read_after_suspension():
        async with AsyncClient(cluster.config_path, default_timeout=20) as client:
            def execute_on_all_keys(make_request):
                return asyncio.gather(
                    *(client.open_session().execute_request(make_request(key)) for key in keys))

            await execute_on_all_keys(
                lambda key: Request().set_field(key, "field", 1).set_expiry(key, 2))
            await asyncio.sleep(0.2)  # Other sessions see the writes once they are committed.
            cluster.signal_nodes(signal.SIGSTOP, 2)
            await asyncio.sleep(suspension_seconds)
            set_offset(offset_path, f"-{suspension_seconds}")
            replies = execute_on_all_keys(lambda key: Request("causal").get_field(key, "field"))
            await asyncio.sleep(0.02)  # The requests reach the sockets of node 2.
            cluster.signal_nodes(signal.SIGCONT, 2)
            return [reply.results[0].value for reply in await replies]

    assert asyncio.run(read_after_suspension()) == [None] * len(keys)
