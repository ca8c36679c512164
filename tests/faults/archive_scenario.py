"""Archives the main job under faults, and audits restores to random times."""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cluster import (NODE_IDS, RECOVERY_TIMEOUT_SECONDS, SPARE_NODE_IDS, ScenarioError,
                     require_condition, start_process, wait_until)
from load import Load
from run import PEAK_WORKLOAD, Run

ROOT_DIRECTORY = Path(__file__).parents[2]
sys.path += [str(ROOT_DIRECTORY / "tests/support"), str(ROOT_DIRECTORY / "clients/python")]

from archive_times import format_time, parse_cut_times, parse_cuts  # noqa: E402

PART_COUNT = 2
RUN_ID = "archived"


def run_program(run: Run, name: str, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([run.options.bin_directory / name, *arguments], capture_output=True,
                          text=True, timeout=3 * RECOVERY_TIMEOUT_SECONDS)


def require_success(result: subprocess.CompletedProcess[str]) -> str:
    require_condition(result.returncode == 0,
                      f"{result.args} failed: {result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result.stdout


class Archivers:
    def __init__(self, run: Run) -> None:
        self.run = run
        directory = run.cluster.directory / "archive"
        directory.mkdir()
        self.url = f"file://{directory}"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def start_part(self, number: int) -> None:
        cluster = self.run.cluster
        with (cluster.directory / f"archiver-{number}.log").open("a") as log:
            self.processes[number] = start_process(
                [f"{cluster.bin_directory}/tandemkv", "archive", "run", self.url,
                 f"--config={cluster.config_path}", f"--part={number}/{PART_COUNT}",
                 f"--base-interval={self.run.options.duration_seconds / 2}s"], log, log)

    def kill_part(self, number: int) -> None:
        process = self.processes.pop(number)
        require_condition(process.poll() is None, f"archiver {number} exited by itself")
        process.kill()
        process.wait()

    def wait_for_cut(self, min_time: float) -> None:
        def has_cut() -> bool:
            status = run_program(self.run, "tandemkv", "archive", "status", self.url)
            cuts = parse_cuts(status.stdout)
            return bool(cuts) and cuts[-1][0] > min_time

        wait_until(has_cut, f"the archive had a cut after {format_time(min_time)}")


def kill_archiver(run: Run, archivers: Archivers) -> None:
    number = run.random.randint(1, PART_COUNT)
    archivers.kill_part(number)
    time.sleep(run.random.choice([0, 0.5, 2]))
    archivers.start_part(number)


def kill_leader(run: Run, _: Archivers) -> None:
    run.cluster.wait_until_healthy()
    leaders = [run.random.choice(run.cluster.get_shards())["leader"]]
    run.cluster.stop_nodes(leaders)
    time.sleep(run.random.choice([0.05, 0.7, 2]))
    run.cluster.start_nodes(leaders)


def replace_node(run: Run, _: Archivers) -> None:
    """Moves one replica of every shard."""
    cluster, old_id, new_id = run.cluster, run.random.choice(NODE_IDS), SPARE_NODE_IDS[0]
    cluster.wait_until_healthy()
    cluster.declare_node(new_id)
    cluster.start_nodes([new_id])
    wait_until(lambda: "listens" in cluster.get_path(new_id, "log").read_text(),
               f"node {new_id} listened")
    cluster.get_output("node", "replace", str(old_id), str(new_id), "--no-wait")
    cluster.get_output("node", "remove", str(old_id))
    cluster.member_ids.remove(old_id)
    cluster.stop_nodes([old_id])


@contextlib.contextmanager
def run_empty_cluster(run: Run) -> Iterator[str]:
    """Yields the --config of one node with a random shard count."""
    directory = run.cluster.directory / "target"
    directory.mkdir()
    runtime_directory = run.cluster.get_path(SPARE_NODE_IDS[1], "runtime")
    (directory / "cluster.toml").write_text(
        f'name = "target"\nreplica_count = 1\nshard_count = {run.random.randint(1, 20)}\n'
        f'[[nodes]]\nid = 1\naddress = "{run.cluster.network.addresses[SPARE_NODE_IDS[1]]}"\n')
    config = f"--config={directory}/cluster.toml"
    with (directory / "log").open("w") as log, start_process(
            [f"{run.options.bin_directory}/tandemkv", "server", config, "--node-id=1",
             f"--data-directory={directory}/data", f"--runtime-directory={runtime_directory}"],
            log, log) as process:
        try:
            require_success(
                run_program(run, "tandemkv", "cluster", "create", config, "--wait-seconds=30"))
            yield config
        finally:
            process.kill()
    shutil.rmtree(directory)
    shutil.rmtree(runtime_directory)


def audit_restore(run: Run, url: str, unix_time: float, ledger: Any, scale: list[str]) -> float:
    """Returns the seconds from the restored cut to unix_time."""
    with run_empty_cluster(run) as config:
        restore = run_program(run, "tandemkv", "restore", config, "--archive", url,
                              "--at", format_time(unix_time))
        require_success(restore)
        report = json.loads(require_success(run_program(
            run, "tandemkv-bench", config, f"--workload={PEAK_WORKLOAD}", "--stages=audit",
            "--invariants-only", "--json", f"--duration={run.options.duration_seconds}", *scale)))
        require_condition(report["audit_scope"] == "invariants" and not report["violations"],
                          f"audit_scope={report['audit_scope']} violations={report['violations']}")
        text = "".join(
            require_success(run_program(run, "tandemkv", "export", config, "--prefix", prefix))
            for prefix in ("ledger:", "idempotency:v2:ledger:"))
        earliest_time, latest_time = parse_cut_times(restore.stderr)
        try:
            trade_count = ledger.check_export(text, earliest_time, latest_time)
        except AssertionError as error:
            raise ScenarioError(f"{restore.stderr}: {error}") from error
    run.figures["max_trade_count"] = max(run.figures.get("max_trade_count", 0), trade_count)
    return unix_time - earliest_time


def run_archive_faults(run: Run) -> None:
    cluster, options = run.cluster, run.options
    os.environ["TANDEMKV_LIBRARY"] = str(options.bin_directory.parent / "lib/libtandemkv.so")
    from trade_ledger import TradeLedger
    run.start_cluster()
    archivers = Archivers(run)
    scale = [f"--run-id={RUN_ID}", f"--seed={options.seed}", f"--rate={options.rate}",
             f"--sessions={options.session_count}", "--set=records.presence.count=2000"]
    try:
        for number in range(1, PART_COUNT + 1):
            archivers.start_part(number)
        archivers.wait_for_cut(0)
        with TradeLedger(cluster.config_path).run_sessions() as ledger:
            run.load = Load(cluster, PEAK_WORKLOAD, options.duration_seconds, scale)
            run.load.wait_for_phase()
            start_time = time.time()
            first_faults = [kill_leader, kill_archiver, replace_node]
            faults = itertools.chain(first_faults, itertools.cycle([kill_leader, kill_archiver]))
            for fault_count, inject_fault in enumerate(faults):
                if fault_count >= len(first_faults) and run.load.get_remaining_seconds() < 0:
                    break
                time.sleep(run.random.uniform(0.1, 1.5))
                cluster.log_event(inject_fault.__name__)
                inject_fault(run, archivers)
            end_time = time.time()
        run.finish_load()
        archivers.wait_for_cut(end_time)
    finally:
        for process in archivers.processes.values():
            process.kill()
            process.wait()
    periods = require_success(run_program(run, "tandemkv", "archive", "verify", archivers.url))
    require_condition("gap" not in periods, periods)
    times = [run.random.uniform(start_time, end_time) for _ in range(options.trial_count)]
    ages = [audit_restore(run, archivers.url, unix_time, ledger, scale) for unix_time in times]
    run.figures |= {"fault_count": fault_count, "restore_count": len(ages),
                    "max_cut_age_ms": round(max(ages) * 1000)}
