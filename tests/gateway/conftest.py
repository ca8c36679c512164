import pytest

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


@pytest.fixture
def connection(gateway):
    with RespConnection(gateway.port) as opened:
        yield opened
