"""Clients and tools that have node addresses instead of a configuration file."""

import json
import re
import signal
import socket
import subprocess
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace

import pytest
import redis

from cluster_fixtures import BIN_DIRECTORY, SOURCE_DIRECTORY, Cluster, reserve_ports, run_cluster
from cutting_proxy import CuttingProxy
from gateway_process import start_gateway
from operations_support import connect_redis
from tandemkv import Client, InvalidArgumentError, Request, UnauthorizedError, UnavailableError


def list_addresses(cluster: Cluster) -> list[str]:
    return [node["address"] for node in tomllib.loads(cluster.config_path.read_text())["nodes"]]


def run_benchmark(*options: str | Path) -> None:
    subprocess.run([BIN_DIRECTORY / "tandemkv-bench", *options, "--workload",
                    SOURCE_DIRECTORY / "bench" / "workloads" / "peak.toml", "--rate", "200",
                    "--sessions", "50", "--duration", "1"], check=True, timeout=120)


def write_all_shards(client: Client) -> None:
    request = Request()
    for index in range(100):
        request.set_field(f"key:{index}", "field", index)
    client.open_session().execute_request(request)


@pytest.fixture(scope="module")
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    """Its name and counts are not the defaults, and no node has a replica of every shard."""
    return make_cluster("--nodes", "5", "--replicas", "3", "--shards", "7", "--set", "name=game",
                        "--set", "strong_only_fields=['gems']")


@pytest.fixture
def silent_address() -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield f"127.0.0.1:{server.getsockname()[1]}"


@pytest.fixture
def closed_address() -> Iterator[str]:
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


def test_one_address_reaches_every_shard(cluster: Cluster) -> None:
    for address in list_addresses(cluster):
        with Client(address, default_timeout=20) as client:
            write_all_shards(client)
            with pytest.raises(InvalidArgumentError, match="strong-only"):
                client.open_session().execute_request(Request("causal").set_field("a", "gems", 1))
    assert cluster.run_client_command("get", "key:99", "field") == "99\n"


def test_skips_addresses_that_do_not_answer(cluster: Cluster, silent_address: str,
                                            closed_address: str) -> None:
    with Client([silent_address, closed_address, list_addresses(cluster)[0]],
                default_timeout=20) as client:
        write_all_shards(client)


def test_error_names_each_address_and_its_cause(silent_address: str, closed_address: str) -> None:
    with pytest.raises(UnavailableError) as failure:
        Client(f"{silent_address}, {closed_address}", default_timeout=1)
    assert re.search(rf"no node answered within 1000 ms \({silent_address}: no answer; "
                     rf"{closed_address}: .*Connection refused", str(failure.value))


@pytest.mark.parametrize("text", ["127.0.0.1:port", "127.0.0.1:7400,", "127.0.0.1:7400,kv2"])
def test_refuses_malformed_list(text: str) -> None:
    with pytest.raises(InvalidArgumentError, match="(?i)host:port"):
        Client(text)


def test_follows_most_addresses_and_refuses_a_tie_between_clusters(cluster: Cluster) -> None:
    with run_cluster("--nodes", "1", "--shards", "1") as other_cluster:
        [other_address] = list_addresses(other_cluster)
        addresses = list_addresses(cluster)
        with Client([other_address, *addresses[:2]], default_timeout=20) as client:
            client.open_session().execute_request(Request().set_field("majority", "field", 1))
        assert cluster.run_client_command("get", "majority", "field") == "1\n"
        with pytest.raises(InvalidArgumentError, match=f"{other_address} belongs to cluster"):
            Client([other_address, addresses[0]], default_timeout=20)


def test_node_counts_once_if_a_name_resolves_to_its_address(cluster: Cluster) -> None:
    with run_cluster("--nodes", "1", "--shards", "1") as other_cluster:
        [address] = list_addresses(other_cluster)
        with pytest.raises(InvalidArgumentError, match="belongs to cluster"):
            Client([address, address.replace("127.0.0.1", "localhost"), list_addresses(cluster)[0]],
                   default_timeout=20)


def test_c_program_and_commands_use_addresses(cluster: Cluster, tmp_path: Path) -> None:
    addresses = ",".join(list_addresses(cluster)[:2])
    output = subprocess.check_output([BIN_DIRECTORY.parent / "test_bin" / "c_trade", addresses])
    assert output.endswith(b"coins=50\nitem:7=axe\n")
    assert cluster.run_tandemkv("get", "c:2", "coins", "--config", addresses) == "100\n"
    status = json.loads(cluster.run_tandemkv("status", "--json", "--config", addresses))
    assert [node["address"] for node in status["nodes"]] == list_addresses(cluster)
    cluster.run_tandemkv("backup", tmp_path / "backup", "--config", addresses)
    with run_cluster("--nodes", "1", "--shards", "2") as target:
        target.run_tandemkv("restore", tmp_path / "backup", "--config", *list_addresses(target))
        assert target.run_client_command("get", "c:2", "coins") == "100\n"


@pytest.mark.parametrize("command", ["config diff", "cluster create", "node add 6",
                                     "node replace 1 6", "metrics-targets"])
def test_command_that_reads_the_file_refuses_addresses(cluster: Cluster, command: str) -> None:
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_tandemkv(*command.split(), "--config", list_addresses(cluster)[0])
    assert "needs the configuration file" in failure.value.stderr


def test_environment_variable_may_hold_addresses(cluster: Cluster,
                                                 monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(cluster.environment, "TANDEMKV_CONFIG", list_addresses(cluster)[0])
    assert "5 of 5 up" in cluster.run_tandemkv("status")
    assert cluster.run_tandemkv("config", "get", "failure_timeout") == '"450ms"\n'
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_tandemkv("config", "diff")
    assert "needs the configuration file" in failure.value.stderr


def test_client_outlives_the_node_at_its_only_address() -> None:
    with (run_cluster("--nodes", "3", "--shards", "6") as cluster,
          Client(list_addresses(cluster)[0], default_timeout=20) as client):
        cluster.signal_nodes(signal.SIGKILL, 1)
        write_all_shards(client)


def test_all_programs_use_an_address_with_credentials(tmp_path: Path) -> None:
    with run_cluster("--nodes", "1", "--shards", "3", "--tls") as cluster:
        [address] = list_addresses(cluster)
        credentials = cluster.directory / "credentials"
        with Client(address, credentials_directory=credentials / "client",
                    default_timeout=20) as client:
            write_all_shards(client)
        with start_gateway(SimpleNamespace(config_path=address), "--memory-bytes", "1GiB",
                           "--credentials", credentials / "gateway") as gateway:
            assert connect_redis(gateway, credentials / "client").hget("key:7", "field") == b"7"
        run_benchmark("--config", address, "--credentials", credentials / "operator")
        assert "1 of 1 up" in cluster.run_tandemkv("status", "--config", address,
                                                   "--credentials", credentials / "reader")

        cluster.run_tandemkv("credentials", "create", "--output-directory", tmp_path / "other")
        with pytest.raises(UnauthorizedError, match=address):
            Client(address, credentials_directory=tmp_path / "other" / "client", default_timeout=20)
        with pytest.raises(UnavailableError, match="credentials"):
            Client(address)


def test_gateway_and_benchmark_ignore_keys_of_a_later_release(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    path = tmp_path / "cluster.toml"
    path.write_text("future_key = 1\n" + cluster.config_path.read_text().replace(
        "[settings]\n", "[settings]\nfuture_setting = 1\n"))
    with start_gateway(SimpleNamespace(config_path=path)) as gateway:
        assert redis.Redis(port=gateway.port).hset("later", "field", 1) == 1
    run_benchmark("--config", path)


def test_every_address_of_a_name_is_tried(cluster: Cluster, tmp_path: Path) -> None:
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("a private /etc/hosts needs user namespaces")
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 nodes.test\n127.0.0.2 nodes.test\n")
    node_port = int(list_addresses(cluster)[0].rpartition(":")[2])
    port = reserve_ports(1)  # Its first address refuses connections.
    with CuttingProxy(node_port, ("127.0.0.2", port)):
        subprocess.run([*unshare, "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"',
                        hosts_path, "env", "RESOLV_MULTI=on", BIN_DIRECTORY / "tandemkv", "set",
                        "--config", f"nodes.test:{port}", "--timeout-ms", "20000", "a", "b", "c"],
                       check=True, timeout=120)
