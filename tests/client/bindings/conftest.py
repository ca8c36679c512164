import pytest


@pytest.fixture(scope="module")
def config_path(make_cluster):
    return make_cluster("--nodes", "3", "--shards", "8").config_path
