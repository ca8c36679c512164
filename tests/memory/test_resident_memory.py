"""A node and a gateway stay within memory_bytes under the loads of measure_memory.py."""

import subprocess
import sys
from pathlib import Path

import pytest

from cluster_fixtures import BIN_DIRECTORY, reserve_ports

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "bench" / "scripts" / "measure_memory.py"


@pytest.mark.parametrize(("load", "scale"), [
    ("write_large_values", 0.5), ("read_large_values", 0.5), ("store_large_results", 1),
    ("stall_gateway_readers", 0.4), ("use_long_lists", 1)])
def test_peak_resident_memory_is_within_the_limit(tmp_path: Path, load: str, scale: float) -> None:
    result = subprocess.run(
        [sys.executable, SCRIPT_PATH, "--loads", load, f"--scale={scale}", "--nodes=1",
         "--memory-mebibytes=512", "--bin-directory", BIN_DIRECTORY,
         "--temporary-directory", tmp_path, f"--base-port={reserve_ports(1)}"],
        capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.startswith(load)
