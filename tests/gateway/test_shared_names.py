"""Commands and data that have one meaning in Redis and another for native clients."""

import pytest

from resp_connection import Error


@pytest.mark.parametrize("command", [
    "SET KEY me", "SET KEY me NX", "set KEY me xx", "SET KEY me GET", "SET KEY me KEEPTTL",
    "SET KEY me NX PX 9000", "SET KEY me NX GET EX 9", "PEXPIRE KEY 9000 NX", "APPEND KEY text",
    "GET KEY", "SET KEY me NX GET EX 0"])
def test_redis_command_after_idempotency_key_is_no_operation(default_connection, key, command):
    reply, count = default_connection.run_pipeline(
        f"APPLY ID {key} {command.replace('KEY', key)}", f"EXISTS {key}")
    assert isinstance(reply, Error) and count == 0


def test_errors_of_set_name_forms_that_work(default_connection, key):
    claim = f"SET {key} me NX"
    for error in default_connection.run_pipeline(claim, f"APPLY ID {key} {claim}"):
        assert "send MULTI, APPLY ID <unique key>, th" in error
    assert [default_connection.run_pipeline("MULTI", f"APPLY ID {key}:{name}", claim, "EXEC")[-1]
            for name in ("first", "second", "first")] == [[[], "OK"], [[], None], [[], "OK"]]
    assert default_connection.run_pipeline(
        f"APPLY ID {key}:1 HSET {key}:hash country XX",
        f"APPLY ID {key}:2 SET {key}:hash method GET SET {key}:hash name ada",
        f"HLEN {key}:hash") == [1, ["OK", "OK"], 3]


def test_keyed_pexpire_reports_an_absent_key(default_connection, key):
    absent, _, present, time_to_live = default_connection.run_pipeline(
        f"APPLY ID {key}:1 PEXPIRE {key} 900000", f"APPLY ID {key}:2 SET {key} owner me",
        f"APPLY ID {key}:3 PEXPIRE {key} 900000", f"TTL {key}")
    assert (absent, present) == (0, ["OK"]) and time_to_live > 800


@pytest.mark.parametrize("operation, score", [("add-member", []), ("set-score", ["1"])])
def test_native_set_is_read_as_its_size(cluster, connection, key, operation, score):
    for member in ("ada", "bob"):
        cluster.run_client_command(operation, key, "set", member, *score)
    assert "not a float" in connection.run_command(f"HINCRBYFLOAT {key} set 1")
    assert connection.run_pipeline(
        f"HGET {key} set", f"HMGET {key} set other", f"APPLY GET {key} set", f"HVALS {key}",
        ["EVAL", "return redis.call('HGET', KEYS[1], 'set')", 1, key]) == [
        2, [2, None], [2], [2], 2]


def test_float_increment_keeps_a_native_list_without_elements(cluster, connection, key):
    cluster.run_client_command("push-back", key, "mail", "letter", "0")
    cluster.run_client_command("remove-elements", key, "mail", "letter", "0")
    assert "not a float" in connection.run_command(f"HINCRBYFLOAT {key} mail 1")
    assert connection.run_command(f"HGETALL {key}") == [b"mail", []]
