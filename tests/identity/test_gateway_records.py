"""Data that a gateway of version 0.2.0 wrote; see make_gateway_data.py."""

import json
import os
import pathlib
import tarfile
import time

import tandemkv
from fake_time import set_offset, shift_clocks
from gateway_process import start_gateway
from make_release_data import CENTURY_SECONDS, read_records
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
            *keys, uncommitted_key = manifest["gateway_keys"]
            wait_until(lambda: connection.run_command(["CAUSAL", "EXISTS", *keys]) == 0)
            # The first checkpoint precedes the commit of this record.
            cluster.kill_nodes(1, 2, 3)
            cluster.config_path.write_text(cluster.config_path.read_text().replace(
                "[settings]", '[settings]\ncheckpoint_interval = "1s"'))
            cluster.spawn_nodes(1, 2, 3)
            wait_until(lambda: connection.run_command(["EXISTS", uncommitted_key]) == 0)
            assert connection.run_command("APPLY ID second INCREMENT player:0 coins 30") == [60]
        with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
            records = read_records(tandemkv, client.open_session(), list(manifest["cluster"]))
        assert records == manifest["cluster"]


def test_records_that_a_stopped_gateway_needs_are_left_to_expire():
    with prepare_cluster(name="released") as cluster:
        with tarfile.open(ARCHIVE_PATH) as archive:
            archive.extractall(cluster.directory)
        manifest_path = cluster.directory / "manifest.json"
        *keys, key_without_deadline = json.loads(manifest_path.read_text())["gateway_keys"]
        # The records of keys then have 12 hours to live.
        offset_seconds = manifest_path.stat().st_mtime + CENTURY_SECONDS - 12 * 3600 - time.time()
        offset_path = set_offset(cluster.directory / "offset", f"+{int(offset_seconds)}")
        cluster.config_path.write_text(cluster.config_path.read_text().replace(
            "[settings]", '[settings]\ncheckpoint_interval = "1s"'))
        with shift_clocks(cluster.environment, offset_path):
            cluster.spawn_nodes(1, 2, 3)
        cluster.add_cluster_id()
        with (shift_clocks(os.environ, offset_path), start_gateway(cluster) as gateway,
              RespConnection(gateway.port) as connection):
            wait_until(lambda: connection.run_command(["EXISTS", key_without_deadline]) == 0)
            assert connection.run_command(["EXISTS", *keys]) == len(keys)
