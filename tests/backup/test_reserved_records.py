"""No command deletes or rolls back an idempotency key that is in use, or an internal record."""

import json

import pytest
from cluster_fixtures import run_cluster
from tandemkv import Request
from test_transfers import execute_request, export_lines, get_error, get_output, run_command

RECORD = "idempotency:v2:reward"
VERSION_1_RECORD = "idempotency:v1:{0}:173e76a26bdfd5d4:payment:9"
APPLICATION_KEY = "idempotency:v1:order"
LATER_DEADLINE_MS = 4 * 10**12


def make_reward():
    return Request().increment_field("player", "coins", 100).set_idempotency_key("reward")


@pytest.fixture
def cluster(tmp_path):
    """Has idempotency keys of both formats, which the file `backup` in tmp_path lacks."""
    with run_cluster("--nodes=1", "--shards=2") as cluster:
        get_output(cluster, "backup", tmp_path / "backup")
        execute_request(cluster, make_reward())
        execute_request(cluster, Request().set_field(VERSION_1_RECORD, "applied", 1)
                        .set_expiry(VERSION_1_RECORD, 3600).set_field(APPLICATION_KEY, "paid", 1))
        yield cluster


def export_keys(cluster):
    return [export_lines(cluster, "--prefix", key) for key in (RECORD, VERSION_1_RECORD)]


def check_keys_unchanged(cluster, expected_lines):
    assert execute_request(cluster, make_reward())[0].get_integer() == 100
    assert export_keys(cluster) == expected_lines


@pytest.mark.parametrize("option", ["--key", "--prefix", None])
def test_commands_refuse_to_select_reserved_records(cluster, tmp_path, option):
    expected_lines = export_keys(cluster)
    command = ["restore", tmp_path / "backup", option] if option else ["delete-prefix"]
    results = [run_command(cluster, *command, name, *flags)
               for name in ("idempotency:v2:", RECORD, VERSION_1_RECORD,
                            b"\xff\xfftandemkv:fence:{0}", "tandemkv:gateway:v1:1")
               for flags in ([], ["--dry-run"])]
    check_keys_unchanged(cluster, expected_lines)
    for result in results:
        assert result.returncode == 1 and b"read-only" in result.stderr, result


@pytest.mark.parametrize("prefix", ["i", "idempotency:v1:"])
@pytest.mark.parametrize("is_rollback", [False, True])
def test_wider_prefix_selects_only_the_keys_of_the_application(cluster, tmp_path, prefix,
                                                               is_rollback):
    expected_lines = export_keys(cluster)
    command = ["restore", tmp_path / "backup", "--prefix"] if is_rollback else ["delete-prefix"]
    description = get_output(cluster, *command, prefix, "--dry-run").decode()
    assert APPLICATION_KEY in description and VERSION_1_RECORD not in description
    assert b" 1 records" in get_output(cluster, *command, prefix)
    assert get_output(cluster, "scan") == b"player\n"
    check_keys_unchanged(cluster, expected_lines)


@pytest.mark.parametrize("is_rollback", [False, True])
def test_only_their_own_prefix_selects_the_databases_of_a_gateway(cluster, tmp_path, is_rollback):
    database_key = "tandemkv:redis:db:3:cart"
    execute_request(cluster, Request().set_field(database_key, "", 1).set_field("team", "a", 1))
    command = ["restore", tmp_path / "backup", "--prefix"] if is_rollback else ["delete-prefix"]
    assert database_key not in get_output(cluster, *command, "t", "--dry-run").decode()
    get_output(cluster, *command, "t")
    assert get_output(cluster, "scan", "t").decode().split() == [database_key]
    get_output(cluster, *command, "tandemkv:redis:db:3:")
    assert get_output(cluster, "scan", "t") == b""


def test_import_refuses_a_record_that_would_delete_an_idempotency_key(cluster):
    expected_lines = export_keys(cluster)
    for key, field in ((RECORD, "outcome"), (VERSION_1_RECORD, "applied")):
        for members in (
                {"fields": {}},
                {"fields": {field: "1"}},
                {"fields": {"other": "1"}, "expires_at_ms": LATER_DEADLINE_MS},
                {"fields": {field: {"set": ["1"]}}, "expires_at_ms": LATER_DEADLINE_MS},
                # The loader would need several requests.
                {"fields": dict.fromkeys([field, *map(str, range(5000))], "1"),
                 "expires_at_ms": 10**12}):
            line = json.dumps({"key": key, **members}).encode()
            assert "is of an idempotency key" in get_error(cluster, "import", input_bytes=line)
    check_keys_unchanged(cluster, expected_lines)
