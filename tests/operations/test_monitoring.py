"""The files of deploy/monitoring, with a cluster whose machines are loopback addresses."""

import contextlib
import json
import re
import shutil
import signal
import socket
import subprocess
import tomllib
import urllib.parse

import pytest
import redis

from archive_support import Archive
from cluster_fixtures import SOURCE_DIRECTORY, Cluster, reserve_ports, run_cluster
from operations_support import (
    connect_redis, fetch_metrics, fetch_page, parse_metrics, restart_with_disk_faults,
    start_monitored_gateway, wait_until,
)
from tandemkv import Client, ConditionFailedError, Request

MONITORING_DIRECTORY = SOURCE_DIRECTORY / "deploy" / "monitoring"
# These describe the machine that runs the test.
MACHINE_ALERTS = {"TandemKVSlowDisk", "TandemKVDiskAlmostFull"}
needs_prometheus = pytest.mark.skipif(
    not shutil.which("prometheus"), reason="run scripts/install-packages monitoring")


def list_hosts():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
        return ["127.0.0.2", "localhost", "::1"]
    except OSError:
        return ["127.0.0.2", "localhost", "127.0.0.3"]


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    (tmp_path / "hosts").write_text("\n".join(list_hosts()))
    port = reserve_ports(2)
    cluster.run_tandemkv("credentials", "create", "--output-directory", tmp_path / "credentials")
    cluster.run_tandemkv(
        "configure", "--hosts", tmp_path / "hosts", "--output", cluster.config_path, "--name=game",
        "--replicas=3", "--shards=6", "--credentials-directory=credentials",
        f"--base-port={port}", f"--metrics-base-port={port + 1}")
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.signal_nodes(signal.SIGKILL)


@pytest.fixture
def archive(cluster, tmp_path):
    with Archive(cluster, tmp_path) as archive:
        yield archive


@pytest.fixture
def archiver(archive):
    """The metrics address of one that has a cut."""
    address = f"127.0.0.1:{reserve_ports(1)}"
    archive.start_archiver("--metrics-address", address)
    archive.wait_for_new_cut()
    return address


@pytest.fixture
def applier(archive, archiver):
    """The metrics address of `standby follow`."""
    address = f"127.0.0.1:{reserve_ports(1)}"
    with run_cluster("--nodes=1", "--shards=1") as standby:
        archive.start_applier(standby, "--metrics-address", address)
        wait_until(lambda: "the standby follows" in archive.log_path.read_text())
        yield address


def list_targets(cluster):
    return [group["targets"][0]
            for group in json.loads(cluster.run_client_command("metrics-targets"))]


def test_targets_are_at_the_addresses_of_the_machines(cluster):
    targets = list_targets(cluster)
    assert [target.rsplit(":", 1)[0].strip("[]") for target in targets] == list_hosts()
    version = cluster.run_tandemkv("--version").strip()
    project = tomllib.loads((SOURCE_DIRECTORY / "clients/python/pyproject.toml").read_text())
    assert project["project"]["version"] == version
    assert f"Version  {version} (node 1-3)" in cluster.run_client_command("status")
    for target in targets:
        assert f'tandemkv_build_info{{version="{version}"' in fetch_page(target, "/metrics")[1]


def test_rules_and_dashboard_use_existing_metrics_and_the_manual_has_them_all(
        cluster, archiver, applier):
    with start_monitored_gateway(cluster) as gateway:
        names = {sample.split("{")[0]
                 for address in (list_targets(cluster)[0], gateway.metrics_address, archiver,
                                 applier)
                 for sample in fetch_metrics(address)}
    for name in ("alerts.yml", "grafana-dashboard.json"):
        references = set(re.findall(r"tandemkv_(\w+)", (MONITORING_DIRECTORY / name).read_text()))
        assert references and references - names == set()
    manual = (SOURCE_DIRECTORY / "docs" / "monitoring.md").read_text()
    families = {re.sub(r"(?<=_seconds)_(bucket|sum|count)$", "", name) for name in names}
    assert families - set(re.findall(r"`(\w+)", manual)) == set()


def test_recovery_point_is_the_age_of_the_last_cut(cluster, archiver, applier):
    group = json.loads(cluster.run_client_command("metrics-targets", "--archiver", archiver))[-1]
    assert (group["targets"], group["labels"]["job"]) == ([archiver], "tandemkv-archive")
    metrics = fetch_metrics(archiver)
    assert metrics["archive_last_cut"] > 0 and metrics["archive_shards_without_base"] == 0
    cluster.signal_nodes(signal.SIGKILL, "[12]")
    wait_until(lambda: fetch_metrics(archiver)["archive_recovery_point_seconds"] > 5)
    assert fetch_metrics(applier)["standby_lag_seconds"] > 5
    cluster.start_nodes()
    wait_until(lambda: fetch_metrics(archiver)["archive_recovery_point_seconds"] < 5)
    wait_until(lambda: fetch_metrics(applier)["standby_lag_seconds"] < 5)


def test_every_alert_has_a_runbook_line():
    rules = (MONITORING_DIRECTORY / "alerts.yml").read_text().split("- alert: TandemKV")[1:]
    manual = (SOURCE_DIRECTORY / "docs" / "monitoring.md").read_text()
    assert rules
    for rule in rules:
        assert f"\n| `{rule.split()[0]}` |" in manual and "runbook:" in rule, rule


def test_gateway_and_client_count_their_requests(cluster):
    with Client(cluster.config_path, default_timeout=20) as client:
        session = client.open_session()
        for _ in range(3):
            session.execute_request(Request("causal").set_field("key", "field", "text"))
        with pytest.raises(ConditionFailedError):
            session.execute_request(Request().require_absent("key", "field"))
        metrics = parse_metrics(client.format_metrics())
    assert client.format_metrics() == ""
    assert metrics['client_request_seconds_count{consistency="causal"}'] == 3
    assert metrics['client_request_seconds_count{consistency="strong"}'] == 1
    assert metrics['client_errors_total{code="condition_failed"}'] == 1
    assert metrics["client_pending_requests"] == 0

    with start_monitored_gateway(cluster) as gateway:
        connection = connect_redis(gateway, cluster.directory / "credentials" / "client")
        connection.ping()
        previous_count = fetch_metrics(gateway.metrics_address)["gateway_command_seconds_count"]
        connection.hget("key", "field")
        with pytest.raises(redis.ResponseError):
            connection.hincrby("key", "field")
        metrics = fetch_metrics(gateway.metrics_address)
    assert metrics["gateway_command_seconds_count"] == previous_count + 2
    assert metrics["gateway_connections"] == 1


def test_leaders_that_cannot_commit_report_unavailable_shards(cluster, tmp_path):
    targets = list_targets(cluster)
    stall_path = tmp_path / "stall"

    def count_unavailable_shards():
        return sum(fetch_metrics(target)["unavailable_shards"] for target in targets)

    def write_and_count_unavailable_shards():
        with contextlib.suppress(subprocess.CalledProcessError):
            cluster.run_client_command("set", "key", "field", "text", "--timeout-ms=500")
        return count_unavailable_shards()

    for node_id in (1, 2, 3):
        restart_with_disk_faults(cluster, node_id, TANDEMKV_WRITE_STALL_PATH=str(stall_path))
    wait_until(lambda: "healthy" in cluster.run_client_command("status"))
    wait_until(lambda: count_unavailable_shards() == 0)
    stall_path.touch()
    wait_until(write_and_count_unavailable_shards)
    stall_path.unlink()
    wait_until(lambda: count_unavailable_shards() == 0)


@needs_prometheus
def test_promtool_accepts_the_pages_and_the_rules(cluster, archiver):
    with start_monitored_gateway(cluster) as gateway:
        for address in (list_targets(cluster)[0], gateway.metrics_address, archiver):
            subprocess.run(["promtool", "check", "metrics"], text=True, check=True,
                           input=fetch_page(address, "/metrics")[1])
    subprocess.run(["promtool", "test", "rules", "alert_tests.yml"], check=True,
                   cwd=SOURCE_DIRECTORY / "tests" / "operations")


@needs_prometheus
def test_prometheus_raises_no_alert_until_a_majority_is_lost(cluster, tmp_path):
    directory = shutil.copytree(MONITORING_DIRECTORY, tmp_path / "monitoring")
    config_path = directory / "prometheus.yml"
    config_path.write_text(config_path.read_text().replace("_interval: 10s", "_interval: 2s"))
    address = f"127.0.0.1:{reserve_ports(1)}"

    def run_query(expression):
        try:
            status, text = fetch_page(
                address, f"/api/v1/query?query={urllib.parse.quote(expression)}")
        except OSError:
            return []
        return json.loads(text)["data"]["result"] if status == 200 else []

    def get_alerts():
        """Includes the alerts that are pending."""
        return {item["metric"]["alertname"] for item in run_query("ALERTS")} - MACHINE_ALERTS

    wait_until(lambda: "healthy" in cluster.run_client_command("status"))
    with start_monitored_gateway(cluster) as gateway:
        cluster.run_client_command(
            "metrics-targets", "--gateway", gateway.metrics_address, "--output",
            directory / "game.targets.json", "--credentials", tmp_path / "credentials" / "reader")
        # Any page can stand for that of a game server.
        (directory / "servers.targets.json").write_text(
            json.dumps([{"targets": [address], "labels": {"cluster": "game"}}]))
        with subprocess.Popen(["prometheus", f"--config.file={config_path}",
                               f"--storage.tsdb.path={tmp_path / 'series'}",
                               f"--web.listen-address={address}"]) as prometheus:
            try:
                wait_until(lambda: len(run_query('sum_over_time(up{cluster="game"}[5m]) > 2')) == 5)
                assert len(run_query('up{job="tandemkv-gateway"}')) == 1
                assert len(run_query('up{job="tandemkv"}')) == 3
                assert get_alerts() == set()
                cluster.signal_nodes(signal.SIGKILL, "[12]")
                wait_until(lambda: {"TandemKVShardUnavailable", "TandemKVNodeDown"} <= get_alerts())
            finally:
                prometheus.kill()
