"""Archivers and object stores for tests."""

import contextlib
import os
import shutil
import subprocess
import time
import urllib.request

import pytest

from archive_times import parse_cut_times, parse_cuts
from cluster_fixtures import reserve_ports

SECRET_KEY = "test/secret+value"


def wait_for_condition(condition, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timeout_seconds={timeout_seconds} has passed"
        time.sleep(0.1)
    return result


@contextlib.contextmanager
def run_minio(directory):
    """Yields the environment variables for its bucket "bucket"."""
    if not shutil.which("minio"):
        assert not os.environ.get("TANDEMKV_REQUIRES_MINIO"), "the program minio is not in PATH"
        pytest.skip("the program minio is not in PATH")
    address = f"127.0.0.1:{reserve_ports(1)}"
    (directory / "data" / "bucket").mkdir(parents=True)

    def is_ready():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://{address}/minio/health/cluster"):
            return True
        return False

    with subprocess.Popen(
            ["minio", "server", "--quiet", "--certs-dir", directory / "certificates", "--address",
             address, directory / "data"],
            env={**os.environ, "MINIO_ROOT_USER": "test-key", "MINIO_ROOT_PASSWORD": SECRET_KEY,
                 "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}) as process:
        try:
            wait_for_condition(is_ready)
            yield {"AWS_ENDPOINT_URL": f"http://{address}", "AWS_REGION": "us-east-1",
                   "AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
                   "AWS_SESSION_TOKEN": "", "no_proxy": "*"}
        finally:
            process.kill()


class Archive(contextlib.AbstractContextManager):
    """The commands for one URL. At its exit, it kills its processes and prints their log."""

    def __init__(self, cluster, directory, url=None, environment=None):
        self.cluster = cluster
        self.path = directory / "archive"
        self.path.mkdir()
        self.url = url or f"file://{self.path}"
        self.environment = {**cluster.environment, **(environment or {})}
        self.log_path = directory / "archivers.log"
        self.processes = []

    def __exit__(self, *_):
        self.kill_archivers()
        if self.log_path.exists():
            print(self.log_path.read_text())

    def start_process(self, *arguments):
        with self.log_path.open("a") as log:
            self.processes.append(subprocess.Popen([self.cluster.program, *arguments],
                                                   env=self.environment, stdout=log, stderr=log))
        return self.processes[-1]

    def start_archiver(self, *options):
        return self.start_process("archive", "run", self.url, "--config", self.cluster.config_path,
                                  *options)

    def start_applier(self, standby, *options):
        wait_for_condition(self.list_end_cuts)
        return self.start_process("standby", "follow", self.url, "--config", standby.config_path,
                                  *options)

    def kill_archivers(self):
        while self.processes:
            self.processes[-1].kill()
            self.processes.pop().wait()

    def run_command(self, *arguments, is_expected_to_fail=False):
        result = subprocess.run([self.cluster.program, *arguments], env=self.environment,
                                capture_output=True, text=True, timeout=120, check=False)
        assert is_expected_to_fail is None or (result.returncode != 0) == is_expected_to_fail, \
            result.stdout + result.stderr
        assert result.returncode >= 0, result.stderr
        return result

    def get_error(self, *arguments):
        return self.run_command(*arguments, is_expected_to_fail=True).stderr

    def list_end_cuts(self):
        """The first and the last, or nothing."""
        return parse_cuts(
            self.run_command("archive", "status", self.url, is_expected_to_fail=None).stdout)

    def wait_for_new_cut(self):
        """Returns the value for --at of a cut that has every write before the call."""
        start_time = time.time()

        def find_cut():
            cuts = self.list_end_cuts()
            if not cuts or cuts[1][0] < start_time:
                return None
            result = self.run_command("export", "--archive", self.url, "--at", f"cut:{cuts[1][1]}",
                                      "--prefix", "{absent}", is_expected_to_fail=None)
            is_new = result.returncode == 0 and parse_cut_times(result.stderr)[0] > start_time + 1
            return f"cut:{cuts[1][1]}" if is_new else None

        return wait_for_condition(find_cut)

    def export_records(self, cut, *options):
        return sorted(self.run_command("export", "--archive", self.url, "--at", cut,
                                       *options).stdout.splitlines())

    def check_ledger(self, ledger, cut):
        """Returns the number of trades in the cut."""
        records = self.run_command("export", "--archive", self.url, "--at", cut,
                                   "--prefix", "ledger:")
        keys = self.export_records(cut, "--prefix", "idempotency:v2:")
        return ledger.check_export(records.stdout + "\n".join(keys),
                                   *parse_cut_times(records.stderr))
