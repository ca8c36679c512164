"""Runs reference_run.py at a low rate."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from cluster_fixtures import reserve_ports

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "bench" / "scripts" / "reference_run.py"

pytestmark = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 2, reason="the nodes and the generator need a core each")


def run_script(tmp_path, *arguments):
    return subprocess.run(
        [sys.executable, SCRIPT_PATH, "--bin-directory", os.environ["TANDEMKV_BIN_DIRECTORY"],
         "--temporary-directory", tmp_path, f"--base-port={reserve_ports(103)}", "--nodes=3",
         "--shards=2", "--sessions=100", "--spin-us=0", "--set=warmup_seconds=0", "--duration=1",
         "--rest-seconds=0", "--cluster-set=settings.memory_bytes=512MiB", *arguments],
        capture_output=True, text=True, check=False)


def test_delays_wal_writes_and_reports_the_miss(tmp_path):
    result = run_script(tmp_path, "--server-cores=1", "--rate=1000", "--wal-delay-us=20000")
    assert result.returncode == 1, result.stderr
    assert int(re.search(r"strong p50/p99 (\d+)", result.stdout)[1]) >= 20_000
    assert "audit full" in result.stdout
    assert re.search(r"missed the limits at \d+ .* in a short run", result.stdout)


def test_search_judges_each_rate(tmp_path):
    result = run_script(tmp_path, "--search-cores=1", "--search-rates", "400", "1600",
                        "--search-steps=3", "--wal-delay-us=20000")
    assert result.returncode == 1, result.stderr
    assert re.findall(r"(\d+)! ", result.stdout) == ["400", "800", "1600"]
    assert "no rate held the limits" in result.stdout


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="the echo control needs two cores")
def test_reports_echo_control(tmp_path):
    result = run_script(tmp_path, "--server-cores=1", "--rate=1000", "--echo-rate=100")
    assert int(re.search(r"echo p99 (\d+) us", result.stdout)[1]) > 0, result.stderr
