"""Clients, gateways and the commands that read all shards, across splits of real nodes."""

import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import tandemkv
from cluster_fixtures import reserve_ports, run_cluster
from cutting_proxy import proxy_first_node
from gateway_process import count_requests, start_gateway
from operations_support import wait_until
from resp_connection import RespConnection
from tandemkv import Request
from trade_ledger import TradeLedger

KEYS = [f"player:{number}" for number in range(64)]


@pytest.fixture
def cluster():
    with run_cluster("--nodes", "3", "--shards", "1") as cluster:
        yield cluster


def grow_cluster(cluster, shard_count):
    cluster.run_client_command("shard", "split", "--to", str(shard_count))


def write_keys(session, value):
    for key in KEYS:
        session.execute_request(Request().set_field(key, "item", value))


def export_records(cluster, *options):
    return sorted(cluster.run_client_command("export", *options).splitlines())


def list_changes(output):
    """Returns the values that were written to each key, in order."""
    values = {}
    for line in map(json.loads, output.splitlines()):
        assert line["type"] != "gap"
        if line["type"] == "changed" and line["key"] in KEYS:
            values.setdefault(line["key"], []).append(line["changes"][0]["value"])
    return values


def test_each_backup_during_splits_is_a_cut(cluster, tmp_path):
    backups = []
    with TradeLedger(cluster.config_path).run_sessions() as ledger, ThreadPoolExecutor() as pool:
        growth = pool.submit(grow_cluster, cluster, 6)
        for is_last in iter(growth.done, None):
            path, start_time = tmp_path / f"backup{len(backups)}", time.time()
            cluster.run_client_command("backup", path)
            backups.append((path, start_time, time.time()))
            if is_last:
                break
        growth.result()

    assert backups[-1][0].read_bytes().startswith(b"TandemKV backup 5\n")
    for path, start_time, end_time in backups:
        text = "".join(cluster.run_tandemkv("export", "--backup", path, "--prefix", prefix)
                       for prefix in ("ledger:", "idempotency:v2:"))
        ledger.check_export(text, start_time, end_time)


def test_parts_of_split_cluster_restore_into_another_split_cluster(tmp_path):
    with (run_cluster("--nodes", "1", "--shards", "2") as source,
          run_cluster("--nodes", "1", "--shards", "1") as target, ThreadPoolExecutor() as pool):
        with tandemkv.Client(source.config_path) as client:
            write_keys(client.open_session(), "sword")
            for key in KEYS[:8]:  # Each takes several requests, which must stay in order.
                for first_number in (0, 3000, 6000):
                    request = Request()
                    for number in range(first_number, first_number + 3000):
                        request.set_field(key, str(number), "1")
                    client.open_session().execute_request(request)
        grow_cluster(source, 5)
        grow_cluster(target, 3)
        paths = [tmp_path / "part1", tmp_path / "part2"]
        list(pool.map(lambda number: source.run_client_command(
            "backup", "--part", f"{number}/2", "--name", "nightly", paths[number - 1]), (1, 2)))

        for path in paths:
            target.run_client_command("restore", "--partial", path)

        assert len(export_records(source)) == len(KEYS)
        assert export_records(target) == export_records(source)
        with pytest.raises(subprocess.CalledProcessError):
            target.run_client_command("restore", *paths)  # The target is not empty.


def test_rollback_and_deletion_reach_children(cluster, tmp_path):
    with tandemkv.Client(cluster.config_path) as client:
        write_keys(client.open_session(), "sword")
        expected_records = export_records(cluster)
        cluster.run_client_command("backup", tmp_path / "backup")
        grow_cluster(cluster, 4)
        write_keys(client.open_session(), "duplicate")
        for key in KEYS:
            client.open_session().execute_request(Request().set_field(f"{key}:new", "item", "1"))

    output = cluster.run_client_command("restore", "--prefix", "player:", tmp_path / "backup")

    assert "in one transaction" in output
    assert export_records(cluster) == expected_records
    cluster.run_client_command("delete-prefix", "player:")
    assert export_records(cluster) == []


def test_each_rollback_during_splits_deletes_all_new_keys(cluster, tmp_path):
    with tandemkv.Client(cluster.config_path) as client, ThreadPoolExecutor() as pool:
        write_keys(client.open_session(), "sword")
        expected_records = export_records(cluster)
        cluster.run_client_command("backup", tmp_path / "backup")
        duplication = Request()
        for key in KEYS:
            duplication.set_field(f"{key}:new", "item", "sword")
        growth = pool.submit(grow_cluster, cluster, 4)
        while not growth.done():
            client.open_session().execute_request(duplication)
            cluster.run_client_command("restore", "--prefix", "player:", tmp_path / "backup")
            assert export_records(cluster) == expected_records
        growth.result()


def test_history_continues_across_splits(cluster):
    with (tandemkv.Client(cluster.config_path) as client, subprocess.Popen(
            [cluster.program, "changes", "--follow", "--config", cluster.config_path],
            stdout=subprocess.PIPE, text=True) as follower):
        try:
            write_keys(client.open_session(), "1")
            cursor = json.loads(cluster.run_client_command("changes").splitlines()[-1])["cursor"]
            for value, shard_count in (("2", 2), ("3", 4)):
                grow_cluster(cluster, shard_count)
                write_keys(client.open_session(), value)
            lines = []
            while sum('"changed"' in line for line in lines) < 3 * len(KEYS):
                lines.append(follower.stdout.readline())
                assert lines[-1]
        finally:
            follower.send_signal(signal.SIGINT)

    assert list_changes("".join(lines)) == {key: ["1", "2", "3"] for key in KEYS}
    assert list_changes(cluster.run_client_command("changes", "--cursor", cursor)) == {
        key: ["2", "3"] for key in KEYS}
    for key in KEYS[:8]:
        assert list_changes(cluster.run_client_command("changes", "--key", key)) == {
            key: ["1", "2", "3"]}


def test_session_token_and_client_with_addresses_reach_children(cluster):
    with tandemkv.Client(cluster.config_path) as old_client:
        write_keys(old_client.open_session(), "1")
        grow_cluster(cluster, 3)
        address = json.loads(cluster.run_client_command("status", "--json"))["nodes"][0]["address"]
        with tandemkv.Client(address) as new_client:
            session = new_client.open_session()
            for key in KEYS:
                session.execute_request(Request("causal").set_field(key, "item", "2"))
            session = old_client.open_session(session.export_token())
        for key in KEYS:
            assert session.execute_request(
                Request("causal").get_field(key, "item")).results[0].value == b"2"


def test_script_with_old_table_applies_its_writes_once(cluster):
    script = "for _, key in ipairs(KEYS) do redis.call('INCR', key) end"
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        connection.run_command(["MSET", *(word for key in KEYS for word in (key, 0))])
        grow_cluster(cluster, 2)
        # Its first preview has keys of both halves, and only one operation of kind Preview.
        connection.run_command(["EVAL", f"redis.call('MSETNX', 'a', 1, 'b', 1, 'c', 1, 'd', 1); "
                                        f"{script}", len(KEYS), *KEYS])
        assert connection.run_command(["MGET", *KEYS]) == [b"1"] * len(KEYS)
        assert connection.run_command("MGET a b c d") == [b"1"] * 4


def test_script_validates_reads_that_a_split_has_divided(cluster):
    address = f"127.0.0.1:{reserve_ports(1)}"
    with (start_gateway(cluster, "--metrics-address", address) as gateway,
          RespConnection(gateway.port) as connection):
        def count_script_requests():
            start_count = count_requests(address)
            assert connection.run_command(
                ["EVAL", "return #redis.call('MGET', unpack(KEYS))", len(KEYS), *KEYS]) == len(KEYS)
            return count_requests(address) - start_count

        count_script_requests()
        single_shard_count = count_script_requests()
        grow_cluster(cluster, 2)

        assert count_script_requests() > single_shard_count


def test_gateway_scans_and_publishes_across_splits(cluster):
    with (start_gateway(cluster) as gateway, start_gateway(cluster) as other_gateway,
          RespConnection(gateway.port) as subscriber, RespConnection(other_gateway.port) as writer,
          ThreadPoolExecutor() as pool):
        keys = [f"key:{number}".encode() for number in range(600)]
        writer.run_command(["MSET", *(word for key in keys for word in (key, 0))])
        cursor, scanned_keys = writer.run_command("SCAN 0")
        channels = [f"chat:{number}".encode() for number in range(16)]
        for channel in channels:
            subscriber.run_command(["SUBSCRIBE", channel])
        growth, round_count = pool.submit(grow_cluster, cluster, 4), 0
        for is_last in iter(growth.done, None):
            writer.run_pipeline(*(["PUBLISH", channel, round_count] for channel in channels))
            assert sorted(subscriber.read_reply() for _ in channels) == sorted(
                [b"message", channel, b"%d" % round_count] for channel in channels)
            round_count += 1
            if is_last:
                break
        growth.result()

        while cursor != b"0":
            cursor, page = writer.run_command(["SCAN", cursor])
            scanned_keys += page
        assert sorted(scanned_keys) == sorted(keys)


def test_flush_of_gateway_with_old_table_fences_child():
    with (run_cluster("--nodes", "1", "--shards", "1") as cluster,
          start_gateway(cluster) as old_gateway, RespConnection(old_gateway.port) as connection):
        assert connection.run_command("SESSION FLUSH") == "OK"
        grow_cluster(cluster, 2)
        mset = ["MSET", *(word for key in KEYS for word in (key, "early_value"))]
        with (proxy_first_node(cluster) as (proxy, proxied_cluster),
              start_gateway(proxied_cluster, "--timeout-ms", "500") as gateway,
              RespConnection(gateway.port) as writer):
            wait_until(lambda: writer.run_command(mset) == "OK")
            key = next(line["key"] for line in map(json.loads, cluster.run_client_command(
                "changes").splitlines()) if line.get("key") in KEYS and line["shard"] != 0)
            proxy.delay_requests_from(b"late_value")
            assert writer.run_command(f"SET {key} late_value").startswith("INDETERMINATE")

            assert connection.run_command("SESSION FLUSH") == "OK"

            node_socket = next(iter(proxy.delayed_requests))
            proxy.delay_requests_from(None)
            node_socket.sendall(proxy.delayed_requests.pop(node_socket))
            writer.close_after_resolution()
        assert connection.run_command(f"GET {key}") == b"early_value"
