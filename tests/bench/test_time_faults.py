"""Tests the verdict of time_faults.py, and runs it at a low rate."""

import os
import re
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[2] / "bench" / "scripts"))
import time_faults  # noqa: E402
from cluster_fixtures import reserve_ports  # noqa: E402


@pytest.mark.parametrize("strong_p99_us, failed_count, is_held",
                         [(2000, 0, True), (2100, 0, False), (1000, 1, False)])
def test_judges_the_worst_interval(strong_p99_us, failed_count, is_held):
    normal = {"p99_us": 1000, "failed_count": 0}
    worst = {"p99_us": strong_p99_us, "failed_count": failed_count}
    report = {"phases": {
        name: {"players": {"causal": normal, "strong": strong}}
        for name, strong in (("before", normal), ("fault-000", worst), ("fault-001", normal))}}
    assert time_faults.print_ratios(report, "players") == is_held


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the generator needs its own core")
def test_rebuilds_a_node_during_the_run(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(time_faults, "NORMAL_SECONDS", 1)
    monkeypatch.setattr(time_faults, "LAG_SECONDS", 1)
    monkeypatch.setattr(sys, "argv", [
        "time_faults.py", "rebuild", "--bin-directory", os.environ["TANDEMKV_BIN_DIRECTORY"],
        f"--temporary-directory={tmp_path}", f"--base-port={reserve_ports(103)}", "--nodes=3",
        "--shards=2", "--sessions=1000", "--set=client_count=2", "--spin-us=0", "--rate=1000",
        "--set=warmup_seconds=0", "--duration=5", "--rest-seconds=0", "--server-cores=1",
        "--cluster-set=settings.memory_bytes=512MiB"])
    time_faults.main()
    output = capsys.readouterr().out
    assert re.search(r"rebuild: sent \d+ MB", output)
    assert len(re.findall(r"p99 \d+ us, then per 2 s x [\d.]+ [\d.]+;", output)) == 2
