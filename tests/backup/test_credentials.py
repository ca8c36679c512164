"""A backup that runs while its credentials change."""

import os
import shutil
import subprocess
import time

import pytest
from cluster_fixtures import BIN_DIRECTORY, run_cluster
from tandemkv import Client, Request

MEBIBYTE = 1 << 20


@pytest.mark.parametrize("is_output_paused", [False, True])
def test_all_jobs_of_a_backup_share_one_reload(tmp_path, is_output_paused):
    with run_cluster("--nodes=1", "--shards=4", "--tls") as cluster:
        with Client(cluster.config_path, default_timeout=60) as client:
            session = client.open_session()
            for index in range(24 if is_output_paused else 96):
                session.execute_request(
                    Request().set_field(f"player:{index}", "save", os.urandom(MEBIBYTE)))
        credentials = cluster.directory / "credentials"
        cluster.run_tandemkv("credentials", "issue", "--authority-directory", credentials,
                             "--role=operator", "--output-directory", tmp_path / "renewed")
        log_path = tmp_path / "log"
        command = [BIN_DIRECTORY / "tandemkv", "backup", "-", "--jobs=4", "--config",
                   cluster.config_path]
        with (log_path.open("w") as log,
              subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as backup):
            backup.stdout.read(MEBIBYTE)
            for name in ("tls.crt", "tls.key"):
                shutil.copy(tmp_path / "renewed" / name, credentials / "operator")
            deadline = time.monotonic() + 50  # The snapshots end after a pause of a minute.
            while is_output_paused and "reloaded the credentials" not in log_path.read_text():
                assert time.monotonic() < deadline
                time.sleep(0.05)
            # A job with credentials of its own would need some seconds for their reload.
            while backup.stdout.read(MEBIBYTE):
                time.sleep(0.1)
        assert backup.returncode == 0, log_path.read_text()
        assert log_path.read_text().count("reloaded the credentials") == 1
