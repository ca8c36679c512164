"""Data that a gateway of version 0.2.0 wrote; see make_gateway_data.py."""

import json
import pathlib
import tarfile

import tandemkv
from gateway_process import start_gateway
from make_release_data import read_records
from manual_cluster import prepare_cluster, wait_until
from resp_connection import RespConnection

ARCHIVE_PATH = pathlib.Path(__file__).parent / "release-0.2.0" / "gateway.tar.xz"


def test_upgrade_removes_only_the_records_of_the_gateway():
    with prepare_cluster(name="released") as cluster:
        with tarfile.open(ARCHIVE_PATH) as archive:
            archive.extractall(cluster.directory)
        manifest = json.loads((cluster.directory / "manifest.json").read_text())
        assert {key.split(":")[3] for key in manifest["gateway_keys"]} == {
            "host", "fence", "process"}
        cluster.spawn_nodes(1, 2, 3)
        cluster.add_cluster_id()

        with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
            wait_until(lambda: connection.run_command(["EXISTS", *manifest["gateway_keys"]]) == 0)
            cluster.wait_until_healthy()
            assert connection.run_command("APPLY ID second INCREMENT player:0 coins 30") == [60]
        with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
            records = read_records(tandemkv, client.open_session(), list(manifest["cluster"]))
        assert records == manifest["cluster"]
