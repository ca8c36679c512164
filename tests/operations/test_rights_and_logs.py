"""The reader role, the log of operators' commands, and the log of slow requests."""

import re
import shutil
import subprocess
import time

import pytest
import redis

from operations_support import (
    connect_redis, enable_metrics, fetch_metrics, read_logs, start_monitored_gateway, wait_until,
)
from tandemkv import Client, Request, UnauthorizedError

KEYS = [f"player:{index}" for index in range(16)]


@pytest.fixture(scope="module")
def cluster(make_cluster):
    return make_cluster("--nodes", "3", "--shards", "4", "--tls")


def get_error(cluster, *arguments):
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_client_command(*arguments)
    return failure.value.stderr


def make_read(consistency="strong"):
    request = Request(consistency)
    for key in KEYS:
        request.get_field(key, "coins")
    return request


def test_reader_reads_across_shards_and_changes_nothing(cluster):
    for key in KEYS:
        cluster.run_client_command("set", key, "coins", "1")
    reader = cluster.directory / "credentials" / "reader"
    with Client(cluster.config_path, credentials_directory=reader, default_timeout=20) as client:
        for request in (Request("causal").set_field(KEYS[0], "coins", 2),
                        Request().delete_record(KEYS[0]), Request().set_expiry(KEYS[0], 0.001),
                        make_read().increment_field(KEYS[-1], "coins", 1),
                        make_read().set_idempotency_key("payment")):
            with pytest.raises(UnauthorizedError, match="reader credentials"):
                client.open_session().execute_request(request)
        # A failover would replay a write that the witnesses had accepted.
        cluster.restart_node("*")
        for consistency in ("strong", "causal"):
            reply = client.open_session().execute_request(make_read(consistency))
            assert [result.value for result in reply.results] == [b"1"] * len(KEYS)

    assert "4 of 4 available" in cluster.run_client_command("status", "--credentials", reader)
    assert KEYS[0] in cluster.run_client_command("scan", "--credentials", reader)
    cluster.run_client_command("top", "--count=1", "--interval=0.1", "--credentials", reader)
    for command in (["node", "rebalance"], ["shard", "throttle", "0", "1"], ["export"]):
        assert "needs operator credentials" in get_error(cluster, *command, "--credentials", reader)


def test_machine_with_only_reader_credentials_shows_the_status(cluster, tmp_path):
    shutil.copytree(cluster.directory / "credentials" / "reader", tmp_path / "reader")
    config_path = tmp_path / "cluster.toml"
    config_path.write_text(re.sub("(?m)^credentials_directory.*",
                                  f'credentials_directory = "{tmp_path}"',
                                  cluster.config_path.read_text()))
    assert "of 4 available" in cluster.run_tandemkv("status", "--config", config_path)


def test_reader_cannot_write_through_a_gateway(cluster):
    cluster.run_client_command("set", "guild", "coins", "1")
    with start_monitored_gateway(cluster) as gateway:
        connection = connect_redis(gateway, cluster.directory / "credentials" / "reader")
        for command in ("HSET guild coins 2", "CAUSAL HDEL guild coins", "DEL guild",
                        "PEXPIRE guild 1", "APPLY INCREMENT guild coins 1", "GETDEL text",
                        "APPLY ID payment GET guild coins"):
            with pytest.raises(redis.exceptions.NoPermissionError):
                connection.execute_command(*command.split())
        with pytest.raises(redis.ResponseError, match="reader credentials"):
            connection.pipeline().hget("guild", "coins").delete("guild").execute()
        assert connection.hgetall("guild") == {b"coins": b"1"}


def test_logs_who_ran_each_command_and_its_result_on_one_line(cluster, tmp_path):
    credentials = cluster.directory / "credentials"
    cluster.run_tandemkv("credentials", "issue", "--authority-directory", credentials, "--role",
                         "operator", "--output-directory", tmp_path, "--name", 'alice {}%s"\n\x1b')
    serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in",
                                      tmp_path / "tls.crt"], text=True).strip().split("=")[1]
    cluster.run_client_command("status", "--credentials", tmp_path)
    cluster.run_client_command("node", "rebalance", "--credentials", tmp_path)
    get_error(cluster, "node", "drain", "9", "--credentials", tmp_path)
    get_error(cluster, "shard", "throttle", "0", "7", "--credentials", credentials / "reader")

    def find_lines(*parts):
        return [line for line in read_logs(cluster).splitlines()
                if all(part in line for part in parts)]

    alice = rf'by "alice {{}}%s\"\n\x1b" (role "operator", serial {serial}) at 127.0.0.1'
    wait_until(lambda: find_lines(alice, '"change_map"', "rebalance", "result=ok"))
    wait_until(lambda: find_lines(alice, "drain_node", 'result=invalid_argument "node 9 is not'))
    wait_until(lambda: find_lines('"throttle" by "tandemkv reader"', "result=unauthorized"))
    assert len(find_lines(alice)) == 2


def test_logs_slow_requests_with_their_keys_at_a_limited_rate(make_cluster):
    cluster = make_cluster("--nodes", "1", "--shards", "4",
                           "--set", "settings.slow_request_threshold=1us")
    [address] = enable_metrics(cluster)
    start_time = time.monotonic()
    with start_monitored_gateway(cluster) as gateway:
        connection = redis.Redis(port=gateway.port)
        connection.mget("a\n{}", "b", "c", "d", "e")
        for index in range(200):
            connection.set(f"key:{index}", "secret")
        assert fetch_metrics(gateway.metrics_address)["client_slow_requests_total"] > 200
        time.sleep(1)
        connection.get("last")
        gateway.process.terminate()
        lines = [line for line in gateway.process.stdout if "slow request" in line]
    assert 10 < len(lines) <= 11 + time.monotonic() - start_time
    assert any("strong_read returned ok after" in line and r'"a\n{}"' in line
               and "and more" in line for line in lines)
    assert any("similar lines were omitted" in line for line in lines)
    assert "secret" not in "".join(lines)

    with Client(cluster.config_path, default_timeout=20) as client:
        session = client.open_session()
        for first_index in range(0, 50000, 1000):
            request = Request()
            for index in range(first_index, first_index + 1000):
                request.set_field("auction", f"bid:{index}", "secret")
            session.execute_request(request)

        def is_read_logged():
            # Only the first slice of a read is timed, and it counts if it spans a kernel tick.
            # That takes about a hundred reads, so each has a small result.
            for _ in range(100):
                session.execute_request(Request("causal").count_prefix("auction", "bid:1"))
            return any("causal_read ran for" in line and 'keys "auction"' in line
                       for line in read_logs(cluster).splitlines())

        wait_until(is_read_logged)
    assert fetch_metrics(address)["slow_requests_total"] > 0
    assert "secret" not in read_logs(cluster)
