"""Drives Redis, which speaks Valkey's protocol, with the peer benchmark."""

import contextlib
import os
import shutil
import signal
import sys
import threading
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[2] / "bench" / "scripts"))
import harness  # noqa: E402
import peer_servers  # noqa: E402
from cluster_fixtures import reserve_ports  # noqa: E402


def test_checks_answers_and_counts_all_replicas(tmp_path):
    for name in ("server", "cli"):
        (tmp_path / f"valkey-{name}").symlink_to(shutil.which(f"redis-{name}"))
    with contextlib.ExitStack() as stack:
        group = peer_servers.ServerGroup(stack, tmp_path / "servers", tmp_path, reserve_ports(10))
        command = [
            Path(os.environ["TANDEMKV_BIN_DIRECTORY"]) / "tandemkv-peer-bench",
            *peer_servers.start_valkey(group, is_durable=False, shard_count=2),
            "--rate=2000", "--sessions=100", "--duration=1", "--set=warmup_seconds=0",
            "--set=client_count=10", "--spin-us=0", "--workload"]
        report = harness.run_benchmark(
            [*command, harness.WORKLOAD_DIRECTORY / "single_record.toml"])
        assert report["audit_scope"] == "full"
        assert report["audited_record_count"] == 100
        assert report["paths"]["strong_write"]["count"] > 0
        assert report["resources"][-1]["server_count"] == 10

        replica = group.processes[-1]
        replica.send_signal(signal.SIGSTOP)
        threading.Timer(0.4, replica.send_signal, [signal.SIGCONT]).start()
        assert peer_servers.measure_valkey_lag(group.base_port, shard_count=2) >= 0.2

        with pytest.raises(RuntimeError, match="only set and get"):
            harness.run_benchmark([*command, harness.WORKLOAD_DIRECTORY / "peak.toml"])

        # A primary that evicts keys loses acknowledged writes.
        for setting in (("maxmemory-policy", "allkeys-random"), ("maxmemory", "3mb")):
            harness.run_command(["redis-cli", "-p", group.base_port, "CONFIG", "SET", *setting])
        with pytest.raises(RuntimeError, match="was loaded, but is absent"):
            harness.run_benchmark([
                *(argument for argument in command if argument != "--sessions=100"),
                harness.WORKLOAD_DIRECTORY / "single_record.toml", "--sessions=30000"])
