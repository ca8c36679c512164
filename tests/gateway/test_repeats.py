"""Repeats of commands with several idempotency keys, in other letter cases, and across releases."""

import hashlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateway_process import start_gateway
from idempotency_vectors import VECTORS_PATH, export_keys, run_changed_pipelines, run_pipelines
from resp_connection import RespConnection

SCRIPT = "return(1)"
SCRIPT_HASH = hashlib.sha1(SCRIPT.encode()).hexdigest().upper()
PURCHASE = "APPLY IFATLEAST {key} gold 30 INCREMENT {key} gold -30"
# One request, a procedure after WATCH, and a procedure because of one of its commands.
BLOCK_STARTS = [["MULTI"], ["WATCH {key}", "MULTI"], ["MULTI", "INCRBYFLOAT {key}:float 1"]]


def send_purchase(connection, start, key, idempotency_keys):
    commands = [*start, *(f"APPLY ID {key}:{name}" for name in idempotency_keys), PURCHASE, "EXEC"]
    return connection.run_pipeline(*(command.format(key=key) for command in commands))[-1]


@pytest.mark.parametrize("start", BLOCK_STARTS)
def test_failed_block_uses_all_keys(connection, key, start):
    for player in (f"{key}:{number}" for number in range(8)):
        failure = send_purchase(connection, start, player, ["a", "b", "c"])
        assert "CONDITIONFAILED" in failure
        assert connection.run_command(f"HSET {player} gold 100") == 1
        assert send_purchase(connection, start, player, ["a", "b", "c"]) == failure
        for other_start in BLOCK_STARTS:
            for keys in (["a"], ["b"], ["unused", "c"]):
                assert "which failed" in send_purchase(connection, other_start, player, keys)
        assert connection.run_command(f"HGET {player} gold") == b"100"


@pytest.mark.parametrize("start", BLOCK_STARTS)
def test_used_key_hides_false_condition(connection, key, start):
    for player in (f"{key}:{number}" for number in range(40)):
        assert "CONDITIONFAILED" in connection.run_command(f"APPLY ID {player}:b IFRECORD absent")
        assert "which failed" in send_purchase(connection, start, player, ["a", "b"])


@pytest.mark.parametrize("start", BLOCK_STARTS)
@pytest.mark.parametrize("gold", [0, 100])
def test_repeat_gets_first_reply_after_first_key_has_expired(connection, key, start, gold):
    assert connection.run_command(f"HSET {key} gold {gold}") == 1
    keys = ["a PX 50", "b"]
    first_reply = send_purchase(connection, start, key, keys)
    assert ("CONDITIONFAILED" in first_reply) == (gold == 0)
    while connection.run_command(f"EXISTS idempotency:v2:{key}:a"):
        time.sleep(0.01)
    assert connection.run_command(f"HSET {key} gold 200") == 0
    assert send_purchase(connection, start, key, keys) == first_reply
    assert connection.run_command(f"APPLY ID {key}:a INCREMENT {key} gold 1") == [201]
    assert send_purchase(connection, start, key, keys) == first_reply


@pytest.mark.parametrize("start", [BLOCK_STARTS[0], BLOCK_STARTS[2]])
def test_racing_blocks_get_their_final_replies(gateway, second_gateway, connection, key, start):
    players = [f"{key}:{number}" for number in range(60)]
    for player in players[::2]:
        assert connection.run_command(f"HSET {player} gold 100") == 1

    def send_purchases(port, keys):
        with RespConnection(port) as sender:
            return [send_purchase(sender, start, player, keys) for player in players]

    key_lists = [["a", "b"], ["c", "b"]] * 2
    ports = [gateway.port] * 2 + [second_gateway.port] * 2
    with ThreadPoolExecutor(4) as pool:
        replies = list(pool.map(send_purchases, ports, key_lists))
    assert replies[:2] == replies[2:] == [send_purchases(gateway.port, keys)
                                          for keys in key_lists[:2]]
    for pair in zip(*replies[:2]):
        assert sum(isinstance(reply, list) or "CONDITIONFAILED" in reply for reply in pair) == 1


@pytest.mark.parametrize("is_first_upper", [False, True])
@pytest.mark.parametrize("commands", [
    ["APPLY ID {k} SPOP {k}:set"], ["APPLY ID {k} LMOVE {k} {k}:to LEFT RIGHT"],
    ["APPLY ID {k} BLMOVE {k} {k}:to RIGHT LEFT 1"], ["APPLY ID {k} LINSERT {k} BEFORE b x"],
    ["APPLY ID {k} BLPOP {k} 1"], ["WATCH {k}", "MULTI", "APPLY ID {k} RPUSH {k} c", "EXEC"],
    ["MULTI", "APPLY ID {k} LPOP {k}", "LPOS {k} b RANK 1 COUNT 2",
     "SSCAN {k}:set 0 MATCH a* COUNT 9", "SCRIPT EXISTS 0", "EXEC"],
    ["MULTI", "APPLY ID {k} LPOP {k}", "SCAN 0 MATCH none COUNT 9 TYPE STRING", "EXEC"],
    ["APPLY ID {k} EVALSHA " + SCRIPT_HASH + " 0"],
    ["MULTI", "APPLY ID {k} LPOP {k}", "SCRIPT EXISTS " + SCRIPT_HASH, "EXEC"]])
def test_repeat_ignores_case_of_names_and_keywords(connection, key, commands, is_first_upper):
    def send_commands(is_upper):
        lines = [(line if is_upper else line.lower()).format(k=key) for line in commands]
        return connection.run_pipeline(*lines)[-1]

    assert connection.run_pipeline(f"RPUSH {key} a b", f"SADD {key}:set a b") == [2, 2]
    assert connection.run_command(f"SCRIPT LOAD {SCRIPT}") == SCRIPT_HASH.lower().encode()
    first_reply = send_commands(is_first_upper)
    assert not isinstance(first_reply, str)
    assert send_commands(not is_first_upper) == first_reply


@pytest.mark.parametrize("command", ["LINSERT {k} AFTER a {word}", "LMOVE {k} {word} LEFT LEFT",
                                     "SSCAN {k}:set 0 MATCH {word}"])
def test_case_of_data_tells_commands_apart(connection, key, command):
    assert connection.run_command(f"RPUSH {key} a b") == 2
    replies = [connection.run_pipeline("MULTI", f"APPLY ID {key}", command.format(k=key, word=word),
                                       "EXEC")[-1] for word in ("left", "LEFT")]
    assert isinstance(replies[0], list) and "DUPLICATE" in replies[1]


def test_reply_above_limit_is_a_stored_failure(connection, key):
    assert connection.run_command(["SET", key, "x" * (5 << 20)]) == "OK"
    block = [f"WATCH {key}", "MULTI", f"APPLY ID {key} INCR {key}:count", f"GET {key}", "EXEC"]
    failure = connection.run_pipeline(*block)[-1]
    assert "the limit with an idempotency key" in failure
    assert connection.run_command(f"SET {key} small") == "OK"
    assert connection.run_pipeline(*block)[-1] == failure


def test_outcomes_of_release_answer_repeats(make_cluster, tmp_path):
    vectors = json.loads(VECTORS_PATH.read_text())
    (tmp_path / "keys.jsonl").write_text("\n".join(map(json.dumps, vectors["records"])))
    cluster = make_cluster("--nodes", "1", "--shards", "3")
    cluster.run_client_command("import", tmp_path / "keys.jsonl")
    assert run_pipelines(cluster) == vectors["replies"]
    assert cluster.run_client_command("scan") == ""


def test_outcomes_of_release_answer_repeats_of_changed_commands(make_cluster, tmp_path):
    vectors = json.loads(VECTORS_PATH.read_text())
    (tmp_path / "keys.jsonl").write_text("\n".join(map(json.dumps, vectors["changed_records"])))
    cluster = make_cluster("--nodes", "1", "--shards", "3")
    cluster.run_client_command("import", tmp_path / "keys.jsonl")
    assert run_changed_pipelines(cluster) == vectors["changed_replies"]
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        for command in ("PEXPIRE player 1", "SET player me NX", "ZREMRANGEBYLEX names [a [c"):
            assert connection.run_command(f"APPLY ID changed:0 {command}").startswith("DUPLICATE")
    assert cluster.run_client_command("scan") == ""


def test_release_finds_its_fields_in_new_outcomes(make_cluster):
    vectors = json.loads(VECTORS_PATH.read_text())
    cluster = make_cluster("--nodes", "1", "--shards", "4")
    assert run_pipelines(cluster) == vectors["replies"]
    records = {record["key"]: record["fields"] for record in export_keys(cluster)}

    def get_fingerprint(outcome):
        return outcome["base64"][:10] if isinstance(outcome, dict) else outcome

    for record in vectors["records"]:
        expected_fields, fields = record["fields"], records[record["key"]]
        assert get_fingerprint(fields["outcome"]) == get_fingerprint(expected_fields.pop("outcome"))
        assert expected_fields.items() <= fields.items()
