"""Runs sections of measure_all.py at a low rate."""

import json
import os
import subprocess
import sys
from pathlib import Path

from cluster_fixtures import reserve_ports

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "bench" / "scripts" / "measure_all.py"


def test_delays_all_connections_and_continues_after_a_failed_section(tmp_path):
    result = subprocess.run(
        [sys.executable, SCRIPT_PATH, "--sections", "baseline", "fast_path_2ms",
         "--bin-directory", os.environ["TANDEMKV_BIN_DIRECTORY"], "--output-directory", tmp_path,
         "--temporary-directory", tmp_path, f"--base-port={reserve_ports(6)}", "--nodes=3",
         "--shards=2", "--repeats=1", "--rate-factor=0.02", "--sessions=100", "--spin-us=0",
         "--set=warmup_seconds=0"], capture_output=True, text=True, check=False)
    assert result.returncode == 1, result.stderr
    failed_line, measured_line = result.stdout.splitlines()
    assert "needs --baseline-directory" in failed_line
    assert "with vs without witnesses" in measured_line
    with_witnesses, without_witnesses = json.loads(
        (tmp_path / "fast_path_2ms.json").read_text()).values()
    assert with_witnesses["offered_ops_per_second"] < 200
    assert with_witnesses["idle_round_trip_us"] >= 2000
    # The commit adds a round trip between the nodes.
    assert without_witnesses["strong_p50_us"] >= 4000


def test_reports_the_figures_without_matplotlib(tmp_path):
    (tmp_path / "matplotlib.py").write_text("raise ModuleNotFoundError('matplotlib is absent')")
    result = subprocess.run(
        [sys.executable, SCRIPT_PATH, "--sections", "mass_expiry", "--nodes=1", "--shards=2",
         "--bin-directory", os.environ["TANDEMKV_BIN_DIRECTORY"], "--output-directory", tmp_path,
         "--temporary-directory", tmp_path, f"--base-port={reserve_ports(1)}", "--rate-factor=0.01",
         "--sessions=100", "--spin-us=0", "--set=warmup_seconds=0"],
        env={**os.environ, "PYTHONPATH": str(tmp_path)},
        capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "matplotlib is absent" in result.stderr
    assert (tmp_path / "summary.txt").read_text() == result.stdout
