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


@pytest.mark.parametrize("member_count, page_size", [(100, 7), (12_000, 5000)])
def test_zscan_returns_members_whose_scores_change(connection, key, member_count, page_size):
    members = [b"%d" % index for index in range(member_count)] + [b""]
    for index in range(0, len(members), 1000):
        connection.run_command(["ZADD", key, *(word for member in members[index:index + 1000]
                                               for word in (member or 0, member))])
    connection.run_command(["ZREM", key, members.pop(50)])
    cursor, items = b"0", []
    for page_index in itertools.count(1):
        cursor, page = connection.run_command(["ZSCAN", key, cursor, "COUNT", page_size])
        items += page
        if cursor == b"0":
            break
        connection.run_command(["ZADD", key, -page_index, members[-1 - page_index]])
    assert page_index == -(-len(members) // page_size)
    assert sorted(items[::2]) == sorted(members)
    assert dict(zip(items[::2], items[1::2]))[b"20"] == b"20"


def test_zscan_sees_earlier_writes_of_its_block(connection, key):
    connection.run_command(f"ZADD {key} 1 b 2 c")
    replies = connection.run_pipeline("MULTI", f"ZADD {key} 3 a 4 b", f"ZREM {key} c",
                                      f"ZSCAN {key} 0", f"ZSCAN {key}:absent 0", "EXEC")
    assert replies[-1][2:] == [[b"0", [b"a", b"3", b"b", b"4"]], [b"0", []]]


@pytest.mark.parametrize("database", [0, 7])
def test_key_scans_see_earlier_writes_of_their_block(connection, database):
    prefix = "overlay:"
    connection.run_pipeline(f"SELECT {database}", *(
        f"SET {prefix}{name} 1" for name in ("deleted", "kept", "rewritten", "retyped")))
    key_count = connection.run_command("DBSIZE")
    *_, keys, size, scan, hash_scan = connection.run_pipeline(
        "MULTI", f"DEL {prefix}deleted {prefix}retyped", f"HSET {prefix}retyped a 1",
        f"SET {prefix}rewritten 2", f"SET {prefix}new 1", "SET unmatched 1", "SELECT 8",
        f"SET {prefix}foreign 1", f"SELECT {database}", f"KEYS {prefix}*", "DBSIZE",
        f"SCAN 0 MATCH {prefix}*", f"SCAN 0 MATCH {prefix}* TYPE hash", "EXEC")[-1]
    expected_keys = [f"{prefix}{name}".encode() for name in ("kept", "new", "retyped", "rewritten")]
    assert sorted(keys) == expected_keys
    assert size == key_count + 1
    assert (scan[0], sorted(set(scan[1]))) == (b"0", expected_keys)
    assert set(hash_scan[1]) == {f"{prefix}retyped".encode()}


def test_application_key_with_prefix_of_old_idempotency_records_is_scanned(connection):
    name = b"idempotency:v1:order:77"
    assert connection.run_pipeline(["SET", name, "paid"], "KEYS idempotency:*") == ["OK", [name]]
