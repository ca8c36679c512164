"""With datagram_clients, clients use UDP where it passes, and no request fails where not."""

import subprocess
import sys
import tomllib

import pytest
import tandemkv

from cluster_fixtures import BIN_DIRECTORY, SOURCE_DIRECTORY, run_cluster


@pytest.mark.parametrize(("options", "is_enabled"), [
    ([], True), (["--set", "settings.datagram_clients=false"], False)])
def test_clients_follow_the_setting_from_the_file_and_from_a_node(options, is_enabled):
    with run_cluster("--nodes", "1", "--shards", "1", *options) as cluster:
        address = tomllib.loads(cluster.config_path.read_text())["nodes"][0]["address"]
        for location in (str(cluster.config_path), address):
            with tandemkv.Client(location) as client:
                client.open_session().execute_request(
                    tandemkv.Request("strong").set_field("key", "field", location))
                has_stream = "\ntandemkv_datagram_streams 1\n" in client.format_metrics()
                assert has_stream == is_enabled


@pytest.mark.parametrize("scenario", ["lossy_datagrams", "blocked_datagrams", "process_faults"])
def test_history_passes_the_checker(scenario):
    if subprocess.run(["unshare", "--map-root-user", "--net", "true"], check=False).returncode:
        pytest.skip("a private network needs user namespaces")
    subprocess.run([sys.executable, "-B", SOURCE_DIRECTORY / "tests/faults", scenario,
                    "--bin-directory", BIN_DIRECTORY, "--duration=5", "--rate=1000",
                    "--sessions=500", "--set=datagram_clients=true"], check=True, timeout=600)
