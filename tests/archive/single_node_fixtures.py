"""A cluster of one node, and its archive."""

import json

import pytest
import tandemkv
from tandemkv import Request

from archive_support import Archive
from cluster_fixtures import run_cluster


@pytest.fixture
def cluster(request):
    with run_cluster("--nodes=1", "--shards=2", *getattr(request, "param", [])) as cluster:
        yield cluster


@pytest.fixture
def archive(cluster, tmp_path):
    with Archive(cluster, tmp_path) as archive:
        yield archive


def set_records(cluster, value, record_count=20):
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        session = client.open_session()
        for number in range(record_count):
            session.execute_request(Request().set_field(f"player:{number}", "name", value))


def list_values(archive, cut):
    return {json.loads(line)["fields"]["name"] for line in archive.export_records(cut)}


def list_objects(archive, directory=""):
    return sorted(path for path in (archive.path / directory).rglob("*") if path.is_file())
