"""Runs account_load.py with the client of a checkout."""

import os
import subprocess
import sys
import time
from pathlib import Path


def make_client_environment(source_directory, build_directory):
    return {**os.environ, "PYTHONPATH": str(source_directory / "clients/python"),
            "TANDEMKV_LIBRARY": str(build_directory / "lib/libtandemkv.so")}


class LoadProcess:
    def __init__(self, environment, config_path, accounts, output_path):
        self.accounts = accounts
        self._output_path = output_path
        with output_path.open("a") as output:
            self.process = subprocess.Popen(
                [sys.executable, "-B", Path(__file__).with_name("account_load.py"), config_path,
                 *accounts], env=environment, stdin=subprocess.PIPE, stdout=output)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def count_rounds(self):
        """Returns the number of acknowledged rounds of each account."""
        *lines, _ = self._output_path.read_text().split("\n")
        return dict.fromkeys(self.accounts, 0) | {
            account: int(count) for account, count in map(str.split, lines)}

    def wait_for_rounds(self, round_count):
        """Returns when every account has completed round_count further rounds."""
        start_counts = self.count_rounds()
        deadline = time.monotonic() + 60
        while any(count < start_counts[account] + round_count
                  for account, count in self.count_rounds().items()):
            assert self.process.poll() is None, "a request has failed"
            assert time.monotonic() < deadline, f"the load has stalled at {self.count_rounds()}"
            time.sleep(0.02)

    def finish_load(self):
        """Fails if any request has failed or got a wrong result."""
        self.process.stdin.close()
        assert self.process.wait(timeout=60) == 0
