"""A local cluster with metrics, a modelled disk, and the counters of its costs."""

import argparse
import contextlib
import os
import re
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import harness
from machine_counters import (
    Counters, read_core_counters, read_machine_counters, read_thread_counters)

METRICS_PORT_OFFSET = 100
LEADER_RETURN_DELAY_SECONDS = 5
CHECKPOINT_TIMEOUT_SECONDS = 600
WAL_STALL_PERIOD_MS = 1500


@contextlib.contextmanager
def delay_wal_writes(delay_us: int, stall_ms: int) -> Iterator[None]:
    """Preloads wal_delay.c into the processes that start within the context."""
    if delay_us == stall_ms == 0:
        yield
        return
    with tempfile.TemporaryDirectory(prefix="tandemkv-") as directory:
        library = Path(directory, "wal_delay.so")
        harness.run_command(["cc", "-O2", "-shared", "-fPIC", "-o", library,
                             Path(__file__).with_name("wal_delay.c")])
        with mock.patch.dict(
                os.environ, LD_PRELOAD=str(library), WAL_DELAY_US=str(delay_us),
                WAL_STALL_US=str(1000 * stall_ms),
                WAL_STALL_PERIOD_US=str(1000 * WAL_STALL_PERIOD_MS)):
            yield


@contextlib.contextmanager
def start_monitored_cluster(options: argparse.Namespace) -> Iterator[harness.LocalCluster]:
    """Starts a cluster whose nodes have a metrics_address, which `cluster start` does not set."""
    with harness.start_cluster(options) as cluster:
        cluster.run_tandemkv("cluster", "stop", "--data-directory", cluster.directory)
        path = cluster.get_config_path()
        text = re.sub(r"(?m)^metrics_address = .*\n", "", path.read_text())
        path.write_text(re.sub(
            r"""(?m)^address = ["'](.*):(\d+)["'].*$""",
            lambda match: f'{match[0]}\nmetrics_address = '
                          f'"{match[1]}:{int(match[2]) + METRICS_PORT_OFFSET}"', text))
        with delay_wal_writes(options.wal_delay_us, options.wal_stall_ms):
            cluster.start_nodes()
        wait_until_leaders_settle(cluster)
        yield cluster


def list_running_nodes(cluster: harness.LocalCluster) -> list[int]:
    return [node_id for node_id in range(1, cluster.options.nodes + 1)
            if node_id not in cluster.killed_nodes]


def read_metrics(cluster: harness.LocalCluster) -> list[dict[str, float]]:
    """Returns the metrics of each running node."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = []
    for node_id in list_running_nodes(cluster):
        port = cluster.options.base_port + METRICS_PORT_OFFSET + node_id - 1
        with opener.open(f"http://127.0.0.1:{port}/metrics", timeout=30) as response:
            samples = re.findall(r"(?m)^tandemkv_(\S+) (\S+)$", response.read().decode())
        metrics.append({name: float(value) for name, value in samples})
    return metrics


def wait_until_leaders_settle(cluster: harness.LocalCluster) -> None:
    """After a restart, the first nodes lead most shards until leader_return_delay has passed."""
    time.sleep(LEADER_RETURN_DELAY_SECONDS)
    previous_count, election_count = -1.0, 0.0
    while election_count != previous_count:
        time.sleep(0.5)
        previous_count, election_count = election_count, sum(
            metrics["elections_total"] for metrics in read_metrics(cluster))


def complete_checkpoints(cluster: harness.LocalCluster) -> None:
    """Returns when every node has written all of its changes to the record store."""
    start_counts = [metrics["checkpoints_total"] for metrics in read_metrics(cluster)]
    # This reads the record stores, so it makes each node write a checkpoint without pacing.
    cluster.run_tandemkv("shard", "compare", "--config", cluster.get_config_path())
    deadline = time.monotonic() + CHECKPOINT_TIMEOUT_SECONDS
    while any(metrics["checkpoints_total"] == start_count
              for metrics, start_count in zip(read_metrics(cluster), start_counts)):
        if time.monotonic() > deadline:
            raise RuntimeError(f"a node finished no checkpoint in {CHECKPOINT_TIMEOUT_SECONDS} s")
        time.sleep(0.2)


def read_counters(cluster: harness.LocalCluster, server_cores: list[int]) -> Counters:
    """Adds each metric of the nodes as metric/NAME, summed over the nodes."""
    counters: Counters = defaultdict(float, seconds=time.monotonic())
    counters |= read_machine_counters(cluster.directory)
    counters |= read_core_counters(server_cores)
    counters |= read_thread_counters(map(cluster.get_process_id, list_running_nodes(cluster)))
    for index, metrics in enumerate(read_metrics(cluster)):
        counters[f"checkpoints/{index}"] = metrics["checkpoints_total"]
        for name, value in metrics.items():
            counters[f"metric/{name}"] += value
    return counters
