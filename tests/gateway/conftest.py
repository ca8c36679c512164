import fcntl
import pathlib
import subprocess

import pytest

from cluster_fixtures import reserve_ports
from gateway_process import start_gateway
from resp_connection import RespConnection


@pytest.fixture(scope="module")
def cluster(make_cluster):
    return make_cluster("--nodes", "3", "--shards", "4",
                        "--set", 'strong_only_fields=["coins", "item:*"]')


@pytest.fixture(scope="module")
def gateway(cluster):
    with start_gateway(cluster) as process:
        yield process


@pytest.fixture(scope="module")
def default_gateway(cluster):
    with start_gateway(cluster, at_least_once=False) as process:
        yield process


@pytest.fixture(scope="module")
def second_gateway(cluster):
    with start_gateway(cluster) as process:
        yield process


@pytest.fixture(scope="module")
def metrics_address():
    """That of merging_gateway."""
    return f"127.0.0.1:{reserve_ports(1)}"


@pytest.fixture(scope="module")
def merging_gateway(cluster, metrics_address):
    with start_gateway(cluster, "--merge-writes", "--metrics-address", metrics_address) as process:
        yield process


@pytest.fixture
def other_connection(second_gateway):
    with RespConnection(second_gateway.port) as opened:
        yield opened


@pytest.fixture
def default_connection(default_gateway):
    with RespConnection(default_gateway.port) as opened:
        yield opened


@pytest.fixture
def key(request):
    return request.node.name.translate(str.maketrans(" {}", "___"))


@pytest.fixture(params=["redis-py", "ioredis", "node-redis"])
def library(request, node_directory):
    return request.param


@pytest.fixture
def connection(gateway):
    with RespConnection(gateway.port) as opened:
        yield opened


@pytest.fixture(scope="module")
def node_directory():
    directory = pathlib.Path(__file__).parent
    with (directory / "package.json").open() as lock_file:
        # Test files run in parallel.
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if subprocess.run(["npm", "ls"], cwd=directory, check=False).returncode != 0:
            subprocess.run(["npm", "ci", "--ignore-scripts", "--no-audit"], cwd=directory,
                           check=True)
    return directory
