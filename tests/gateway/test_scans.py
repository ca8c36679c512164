import itertools

import pytest


def collect_pages(connections, prefix, suffix=()):
    """Sends each call to another gateway."""
    cursor, items = 0, []
    for connection in itertools.cycle(connections):
        cursor, page = connection.run_command([*prefix, cursor, *suffix])
        items += page
        assert int(cursor) < 2**53
        if cursor == b"0":
            return items


def test_scan_continues_on_any_gateway(connection, default_connection):
    keys = sorted(b"scanned:%d" % index for index in range(900))
    connection.run_pipeline(["MSET", *(word for key in keys for word in (key, 1))],
                            "APPLY ID scan HSET scanned:hash a 1")
    connections = [connection, default_connection]
    assert sorted(collect_pages(connections, ["SCAN"], ["MATCH", "scan*:[0-9]*"])) == keys
    assert collect_pages(connections, ["SCAN"], ["TYPE", "hash", "MATCH", "scan*"]) == [
        b"scanned:hash"]
    assert sorted(connection.run_command("KEYS *ned:89?")) == keys[-21:-11]
    assert connection.run_command("SCAN 12345") == "ERR invalid cursor"


@pytest.mark.parametrize("command, database", [("FLUSHDB", 1), ("FLUSHALL ASYNC", 0),
                                               ("FLUSHALL", 1)])
def test_flush_follows_the_write_rule(connection, default_connection, key, command, database):
    connection.run_pipeline(f"SELECT {database}", *(f"SET {key}:{index} 1" for index in range(20)),
                            f"APPLY ID {key}:gift SET {key} coins 5")
    key_count = connection.run_command("DBSIZE")
    assert "needs an idempotency key" in default_connection.run_command(command)
    assert "strong-only" in connection.run_command(command)
    assert connection.run_command("DBSIZE") == key_count
    assert connection.run_pipeline(f"APPLY ID {key}:removal DEL {key}", command, "DBSIZE",
                                   f"APPLY ID {key}:gift SET {key} coins 5", "KEYS *") == [
        1, "OK", 0, ["OK"], []]


def test_flushdb_deletes_no_native_record(cluster, connection, key):
    cluster.run_client_command("set", key, "position", "3,4")
    connection.run_pipeline(*(f"SET {key}:{index} 1" for index in range(20)))
    key_count = connection.run_command("DBSIZE")
    assert "records of native clients" in connection.run_command("FLUSHDB")
    assert connection.run_pipeline("SELECT 1", f"HSET {key} a 1", "FLUSHDB", "DBSIZE", "SELECT 0",
                                   "DBSIZE", f"HGETALL {key}") == [
        "OK", 1, "OK", 0, "OK", key_count, [b"position", b"3,4"]]


@pytest.mark.parametrize("addition, width", [("HSET", 2), ("SADD", 1), ("ZADD", 2)])
def test_scan_of_one_key(connection, default_connection, key, addition, width):
    words = [b"%d" % index for index in range(250) for _ in range(width)]
    connection.run_command([addition, key, *words])
    assert sorted(collect_pages([connection, default_connection], [f"{addition[0]}SCAN", key],
                                ["COUNT", 30])) == sorted(words)
