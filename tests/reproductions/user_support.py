"""A FaultCluster with TLS, machines that hold the credential of one role, and Prometheus with the
shipped files.
"""

import json
import shutil
import subprocess
import urllib.request

from report_support import BASE_PORT, BINARY, PROJECT_DIRECTORY, FaultCluster, wait_until

PROMETHEUS_ADDRESS = f"127.0.0.1:{BASE_PORT + 90}"


def run_program(*arguments, directory):
    return subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=90, cwd=directory
    )


class TlsCluster(FaultCluster):
    GATEWAY_HOST = "redis.game.example"

    def __init__(self, **options):
        super().__init__(top_level_keys='credentials_directory = "credentials"', **options)

    def __enter__(self):
        super().__enter__()
        self.require_program(
            "credentials",
            "create",
            "--output-directory",
            "credentials",
            "--gateway-host",
            self.GATEWAY_HOST,
        )
        return self

    def require_program(self, *arguments):
        """Runs the program in the directory that has cluster.toml and credentials/."""
        result = run_program(*arguments, directory=self.directory)
        assert (
            result.returncode == 0
        ), f"{arguments} exited with {result.returncode}: {result.stderr}"

    def create_machine(self, name, roles):
        """Returns a directory with cluster.toml and the credentials of roles, as in
        docs/security.md."""
        machine_directory = self.directory / f"machine-{name}"
        for role in roles:
            shutil.copytree(
                self.directory / "credentials" / role, machine_directory / "credentials" / role
            )
        shutil.copy(self.config, machine_directory)
        return machine_directory


def fetch_api_data(path):
    try:
        return json.load(
            urllib.request.urlopen(f"http://{PROMETHEUS_ADDRESS}/api/v1/{path}", timeout=5)
        )["data"]
    except OSError:
        return {}


def get_alert_states():
    return {
        alert["labels"]["alertname"]: alert["state"] for alert in fetch_api_data("alerts")["alerts"]
    }


def start_prometheus(cluster, game_server_addresses=()):
    """Follows docs/monitoring.md. Returns when every node and game server has been scraped."""
    monitoring_directory = shutil.copytree(
        PROJECT_DIRECTORY / "deploy/monitoring", cluster.directory / "monitoring"
    )
    cluster.require_command(
        "metrics-targets", "--output", monitoring_directory / "game.targets.json"
    )
    (monitoring_directory / "servers.targets.json").write_text(
        json.dumps(
            [
                {"targets": [address], "labels": {"cluster": "game"}}
                for address in game_server_addresses
            ]
        )
    )
    cluster.child_processes.append(
        subprocess.Popen(
            [
                "prometheus",
                "--config.file",
                monitoring_directory / "prometheus.yml",
                "--storage.tsdb.path",
                cluster.directory / "series",
                "--web.listen-address",
                PROMETHEUS_ADDRESS,
            ],
            stderr=subprocess.DEVNULL,
        )
    )
    target_count = len(cluster.founder_ids) + len(game_server_addresses)
    assert wait_until(
        lambda: [target["health"] for target in fetch_api_data("targets").get("activeTargets", [])]
        == ["up"] * target_count,
        50,
    ), fetch_api_data("targets")
