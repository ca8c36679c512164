"""The program takes each argument literally, and prefers it to the environment."""

import json
import subprocess

import pytest
from cluster_fixtures import BIN_DIRECTORY


@pytest.fixture(scope="module")
def cluster(make_cluster):
    return make_cluster("--nodes=1", "--shards=1")


def run_command(cluster, *arguments, default_config=None, **options):
    environment = {**cluster.environment,
                   "TANDEMKV_CONFIG": str(default_config or cluster.config_path)}
    return subprocess.run([BIN_DIRECTORY / "tandemkv", *arguments], env=environment, text=True,
                          capture_output=True, timeout=120, check=False, **options)


@pytest.mark.parametrize("command", [["export"], ["scan"], ["status"], ["shard", "compare"],
                                     ["config", "get"], ["delete-prefix", "a", "--dry-run"]])
def test_config_option_precedes_the_environment(cluster, tmp_path, command):
    result = run_command(cluster, *command, "--config", cluster.config_path,
                         default_config=tmp_path / "absent.toml")
    assert result.returncode == 0, result.stderr


def test_empty_value_does_not_consume_the_next_option(cluster, tmp_path):
    cluster.run_client_command("set", "player", "coins", "100")
    cluster.run_client_command("backup", tmp_path / "backup")
    cluster.run_client_command("set", "player", "coins", "500")
    for arguments in (["restore", tmp_path / "backup", "--key=player", "--prefix=", "--dry-run"],
                      ["increment", "player", "coins", "1", "--idempotency-key=", "--no-newline"],
                      ["execute", "--idempotency-key=", "--no-newline", "delete-record", "player"]):
        assert run_command(cluster, *arguments).returncode > 0
        assert cluster.run_client_command("get", "player", "coins") == "500\n"


@pytest.mark.parametrize("text", ["--timeout-ms=", "[a,b]"])
def test_values_keep_their_text(cluster, text):
    for arguments in (["set", "--", "text", "a", text], ["execute", "set", "text", "b", text],
                      ["set", "text", "c", "1", "--idempotency-key", text]):
        assert run_command(cluster, *arguments).returncode == 0
    assert [cluster.run_client_command("get", "text", field) for field in "ab"] == [text + "\n"] * 2
    assert f"idempotency:v2:{text}" in cluster.run_client_command("scan", "idempotency:v2:").split()


def test_items_of_a_list_keep_their_brackets(cluster, tmp_path):
    keys = ["[clan]", "[a,b]", "[]"]
    with subprocess.Popen(
            [BIN_DIRECTORY / "tandemkv", "subscribe", "--config", cluster.config_path, "--",
             *keys], env=cluster.environment, stdout=subprocess.PIPE) as subscriber:
        try:
            assert {json.loads(subscriber.stdout.readline())["key"] for _ in keys} == set(keys)
        finally:
            subscriber.kill()
    cluster.run_client_command("backup", tmp_path / "[nightly]")
    assert "Verified" in run_command(cluster, "verify-backup", "[nightly]", cwd=tmp_path).stdout
