import base64
import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateway_process import start_gateway
from resp_connection import RespConnection

# What the gateway of release 0.1 stored with 4 shards: idempotency key, first key, record.
VERSION_1_RECORDS = [
    ("payment:9", "payer:9", "idempotency:v1:{0}:173e76a26bdfd5d4:payment:9"),
    ("payment:1", "payer:1", "idempotency:v1:{1}:607ebec7e6fc7407:payment:1"),
    ("payment:3", "payer:3", "idempotency:v1:{6}:abd995bfcd43c93d:payment:3"),
    ("payment:5", "payer:5", "idempotency:v1:{2}:c2b41393e9a1d81e:payment:5"),
    ("a:{b}:c", "{guild}:bank", "idempotency:v1:{2}:edd0ad1103277fe5:a:{b}:c"),
]


def test_keys_survive_restores_into_other_shard_counts(make_cluster, tmp_path):
    payments = [f"APPLY ID order:{index} INCREMENT buyer:{index} coins 500 INCREMENT shop count 1"
                for index in range(20)]
    backup_path = None
    for shard_count in (4, 7, 1):
        cluster = make_cluster("--nodes", "1", "--shards", str(shard_count))
        if backup_path:
            cluster.run_client_command("restore", backup_path)
        with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
            for key, first_key, record in VERSION_1_RECORDS:
                if not backup_path:  # The first restore converts it.
                    assert connection.run_command(
                        f"APPLY SET {record} applied 1 PEXPIRE {record} 86400000") == ["OK", "OK"]
                    continue
                assert connection.run_command(
                    f"APPLY ID {key} INCREMENT {first_key} coins 500").startswith("DUPLICATE")
                assert "DUPLICATE" in connection.run_pipeline(
                    "MULTI", "INCR unused", f"APPLY ID {key} INCREMENT {first_key} coins 500",
                    "EXEC")[-1]
                assert connection.run_command(f"HGET {first_key} coins") is None
            assert connection.run_pipeline(*payments) == [[500, index + 1] for index in range(20)]
            assert connection.run_command("HGET shop count") == b"20"
        backup_path = tmp_path / f"backup-{shard_count}"
        cluster.run_client_command("backup", backup_path)
    for key in ("order:0", "payment:1"):
        deadline_ms = int(cluster.run_client_command("get-expiry", f"idempotency:v2:{key}"))
        assert deadline_ms / 1000 == pytest.approx(time.time() + 86400, abs=1000)


def test_key_is_not_applied_with_another_first_key(connection):
    assert connection.run_command("APPLY ID gift INCREMENT recipient coins 5") == [5]
    for key in (f"recipient:{index}" for index in range(8)):
        assert connection.run_command(
            f"APPLY ID gift INCREMENT {key} coins 5").startswith("DUPLICATE")
        assert connection.run_command(f"HGET {key} coins") is None


def test_concurrent_repeats_get_equal_replies(cluster, gateway, connection):
    def send_orders(port):
        with RespConnection(port) as sender:
            return [sender.run_command(
                f"APPLY ID race:{index} IFABSENT racer:{index} item SET racer:{index} item axe"
                " INCREMENT race count 1") for index in range(20)]

    with start_gateway(cluster) as other_gateway, ThreadPoolExecutor(4) as pool:
        for replies in pool.map(send_orders, [gateway.port, other_gateway.port] * 2):
            assert replies == [["OK", "OK", index + 1] for index in range(20)]
    assert connection.run_command("HGET race count") == b"20"


@pytest.mark.parametrize("name", [f"block:{index}" for index in range(6)])
def test_every_key_of_a_block_guards_it(connection, name):
    first, second, third = (f"APPLY ID {name}:{index} INCREMENT {name} count 1"
                            for index in range(3))
    for _ in range(2):
        assert connection.run_pipeline("MULTI", first, second, "EXEC")[-1] == [[1], [2]]
    assert connection.run_command(first).startswith("DUPLICATE")
    assert connection.run_command(second).startswith("DUPLICATE")
    for block in ([second, first], [third, first], [third, second]):
        assert "DUPLICATE" in connection.run_pipeline("MULTI", *block, "EXEC")[-1]
    assert connection.run_command(third) == [3]


def test_px_sets_the_time_to_live(connection):
    assert connection.run_command("APPLY ID long PX 900000 NX INCREMENT short count 1") == [1]
    assert 0 < connection.run_command("TTL idempotency:v2:long") < 1000
    assert "time_to_live" in connection.run_command("APPLY ID zero PX 0 INCREMENT short count 1")
    assert "wrong number" in connection.run_command("APPLY ID zero PX 5 NX")


def test_command_line_shares_keys_with_the_gateway(cluster, connection, capfd):
    increment = ["increment", "shell", "coins", "5", "--idempotency-key"]
    assert connection.run_command("APPLY ID shell:1 INCREMENT shell coins 5") == [5]
    assert cluster.run_client_command(*increment, "shell:1") == "5\n"
    assert "this is a repeat" in capfd.readouterr().out
    assert cluster.run_client_command(*increment, "shell:2") == "10\n"
    assert connection.run_command("APPLY ID shell:2 INCREMENT shell coins 5") == [10]
    with pytest.raises(subprocess.CalledProcessError) as error:
        cluster.run_client_command(*increment, "")
    assert "the idempotency key has 0 bytes" in error.value.stderr
    assert "idempotency" not in cluster.run_client_command("scan")
    assert len(cluster.run_client_command("scan", "idempotency:v2:shell").splitlines()) == 2


def test_repeat_after_an_overwrite_is_indeterminate(make_cluster, tmp_path):
    cluster = make_cluster("--nodes", "1", "--shards", "4")
    key, first_key, version_1_record = VERSION_1_RECORDS[0]
    payments = ["APPLY ID a INCREMENT payer coins 5", "APPLY ID b INCRBYFLOAT counter 1.5"]
    cluster.run_client_command("backup", tmp_path / "backup")
    with start_gateway(cluster) as gateway:
        with RespConnection(gateway.port) as connection:
            assert connection.run_pipeline(
                *payments, f"APPLY SET {version_1_record} applied 1 PEXPIRE {version_1_record} "
                "3600000") == [[5], b"1.5", ["OK", "OK"]]
        cluster.run_client_command("restore", "--overwrite", tmp_path / "backup")
        lines = sorted(cluster.run_client_command("export").splitlines())
        for payment in (*payments, f"APPLY ID {key} INCREMENT {first_key} coins 5"):
            with RespConnection(gateway.port) as connection:
                assert re.match("INDETERMINATE.*before a restore", connection.run_command(payment))
    assert sorted(cluster.run_client_command("export").splitlines()) == lines


@pytest.mark.parametrize("prefix, command", [
    ((), "INCREMENT {key} coins 30"), (("WATCH {key}",), "INCREMENT {key} coins 30"),
    ((), "HINCRBYFLOAT {key} coins 30")])
def test_block_with_one_key_twice_is_refused(connection, key, prefix, command):
    payment = f"APPLY ID order:{{key}} {command}"
    commands = [line.format(key=key) for line in (*prefix, "MULTI", payment, payment, "EXEC")]
    assert "twice" in connection.run_pipeline(*commands)[-1]
    assert connection.run_command(f"HGET {key} coins") is None


def test_imported_outcome_with_invalid_indexes_is_an_error(cluster, connection, key, tmp_path):
    command = f"APPLY ID {{{key}}}:order INCREMENT {key} coins 5"
    assert connection.run_command(command) == [5]
    records = cluster.run_client_command("export", "--prefix", "idempotency:v2:").splitlines()
    record = json.loads(next(line for line in records if key in line))
    outcome = base64.b64decode(record["fields"]["outcome"]["base64"])
    # A varint fingerprint precedes the count of the indexes, each of which has one byte.
    start = next(index for index, byte in enumerate(outcome) if byte < 0x80) + 2
    count = outcome[start - 1]
    outcome = outcome[:start] + b"\xff\xff\xff\xff\x07" * count + outcome[start + count:]
    record["fields"]["outcome"] = {"base64": base64.b64encode(outcome).decode()}
    (tmp_path / "records.jsonl").write_text(json.dumps(record))
    cluster.run_client_command("import", tmp_path / "records.jsonl")
    assert str(connection.run_command(command)).startswith("INDETERMINATE")


@pytest.mark.parametrize("applied_keys, other_keys", [("a b", "a c"), ("a b", "c a")])
def test_block_with_other_keys_is_no_repeat(make_cluster, applied_keys, other_keys):
    def run_block(keys):
        claims = [f"APPLY ID {key}" for key in keys.split()]
        reply = connection.run_pipeline("MULTI", "HINCRBYFLOAT player coins 100", *claims,
                                        "EXEC")[-1]
        return reply[0] if isinstance(reply, list) else reply

    cluster = make_cluster("--nodes", "1", "--shards", "2")
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        first_reply = run_block(applied_keys)
        assert float(first_reply) == 100
        assert "DUPLICATE" in str(run_block(other_keys))
        assert run_block(applied_keys) == first_reply
        assert float(connection.run_command("HGET player coins")) == 100
