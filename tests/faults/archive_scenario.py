"""Archives the main job under faults, and audits restores to random times."""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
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
Fault = Callable[[Run], None]


def run_program(run: Run, name: str, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([run.options.bin_directory / name, *arguments], capture_output=True,
                          text=True, timeout=3 * RECOVERY_TIMEOUT_SECONDS)


def require_success(result: subprocess.CompletedProcess[str]) -> str:
    require_condition(result.returncode == 0,
                      f"{result.args} failed: {result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result.stdout


class Parts(contextlib.AbstractContextManager["Parts"]):
    """The processes of `archive run` or `standby follow`."""

    def __init__(self, run: Run, *arguments: str) -> None:
        self.run, self.arguments = run, arguments
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        for number in range(1, PART_COUNT + 1):
            self.start_part(number)

    def __exit__(self, *_: object) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def start_part(self, number: int) -> None:
        cluster = self.run.cluster
        with (cluster.directory / f"{self.arguments[0]}-{number}.log").open("a") as log:
            self.processes[number] = start_process(
                [f"{cluster.bin_directory}/tandemkv", *self.arguments,
                 f"--part={number}/{PART_COUNT}"], log, log)

    def kill_part(self, run: Run) -> None:
        number = run.random.randint(1, PART_COUNT)
        process = self.processes.pop(number)
        require_condition(process.poll() is None, f"{process.args!r} exited by itself")
        process.kill()
        process.wait()
        time.sleep(run.random.choice([0, 0.5, 2]))
        self.start_part(number)


def start_archivers(run: Run) -> tuple[str, Parts]:
    """Also returns the URL."""
    directory = run.cluster.directory / "archive"
    directory.mkdir()
    url = f"file://{directory}"
    return url, Parts(run, "archive", "run", url, f"--config={run.cluster.config_path}",
                      f"--base-interval={run.options.duration_seconds / 2}s")


def wait_for_cut(run: Run, url: str, min_time: float) -> None:
    def has_cut() -> bool:
        cuts = parse_cuts(run_program(run, "tandemkv", "archive", "status", url).stdout)
        return bool(cuts) and cuts[-1][0] > min_time

    wait_until(has_cut, f"the archive had a cut after {format_time(min_time)}")


def kill_leader(run: Run) -> None:
    run.cluster.wait_until_healthy()
    leaders = [run.random.choice(run.cluster.get_shards())["leader"]]
    run.cluster.stop_nodes(leaders)
    time.sleep(run.random.choice([0.05, 0.7, 2]))
    run.cluster.start_nodes(leaders)


def split_shard(run: Run) -> None:
    run.cluster.wait_until_healthy()
    run.cluster.get_output("shard", "split", "--to", str(len(run.cluster.get_shards()) + 1))


def replace_node(run: Run) -> None:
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
        f'name = "target"\nreplica_count = 1\nshard_count = {run.random.randint(PART_COUNT, 20)}\n'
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


def list_scale_options(run: Run) -> list[str]:
    options = run.options
    return [f"--run-id={RUN_ID}", f"--seed={options.seed}", f"--rate={options.rate}",
            f"--sessions={options.session_count}", "--set=records.presence.count=2000"]


def open_ledger(run: Run) -> Any:
    os.environ["TANDEMKV_LIBRARY"] = str(run.options.bin_directory.parent / "lib/libtandemkv.so")
    from trade_ledger import TradeLedger
    return TradeLedger(run.cluster.config_path)


def start_main_job(run: Run) -> Load:
    run.load = Load(run.cluster, PEAK_WORKLOAD, run.options.duration_seconds,
                    list_scale_options(run))
    run.load.wait_for_phase()
    return run.load


def inject_faults(run: Run, first_faults: list[Fault], later_faults: list[Fault],
                  has_ended: Callable[[], bool]) -> None:
    faults = itertools.chain(first_faults, itertools.cycle(later_faults))
    for fault_count, inject_fault in enumerate(faults):
        run.figures["fault_count"] = fault_count
        if fault_count >= len(first_faults) and has_ended():
            return
        time.sleep(run.random.uniform(0.1, 1.5))
        run.cluster.log_event(inject_fault.__name__)
        inject_fault(run)


def audit_cluster(run: Run, config: str, ledger: Any, cut_output: str) -> None:
    """cut_output is that of the command which has read the cut."""
    report = json.loads(require_success(run_program(
        run, "tandemkv-bench", config, f"--workload={PEAK_WORKLOAD}", "--stages=audit",
        "--invariants-only", "--json", f"--duration={run.options.duration_seconds}",
        *list_scale_options(run))))
    require_condition(report["audit_scope"] == "invariants" and not report["violations"],
                      f"audit_scope={report['audit_scope']} violations={report['violations']}")
    text = "".join(
        require_success(run_program(run, "tandemkv", "export", config, "--prefix", prefix))
        for prefix in ("ledger:", "idempotency:v2:ledger:"))
    try:
        trade_count = ledger.check_export(text, *parse_cut_times(cut_output))
    except AssertionError as error:
        raise ScenarioError(f"{cut_output}: {error}") from error
    run.figures["max_trade_count"] = max(run.figures.get("max_trade_count", 0), trade_count)


def audit_restore(run: Run, url: str, unix_time: float, ledger: Any) -> float:
    """Returns the seconds from the restored cut to unix_time."""
    with run_empty_cluster(run) as config:
        restore = run_program(run, "tandemkv", "restore", config, "--archive", url,
                              "--at", format_time(unix_time))
        require_success(restore)
        audit_cluster(run, config, ledger, restore.stderr)
    return float(unix_time - parse_cut_times(restore.stderr)[0])


def run_archive_faults(run: Run) -> None:
    run.start_cluster()
    url, archivers = start_archivers(run)
    with archivers:
        wait_for_cut(run, url, 0)
        with open_ledger(run).run_sessions() as ledger:
            load, start_time = start_main_job(run), time.time()
            faults: list[Fault] = [kill_leader, archivers.kill_part]
            inject_faults(run, [*faults, split_shard, replace_node], [*faults, split_shard],
                          lambda: load.get_remaining_seconds() < 0)
            end_time = time.time()
        run.finish_load()
        wait_for_cut(run, url, end_time)
    periods = require_success(run_program(run, "tandemkv", "archive", "verify", url))
    require_condition("gap" not in periods, periods)
    times = [run.random.uniform(start_time, end_time) for _ in range(run.options.trial_count)]
    ages = [audit_restore(run, url, unix_time, ledger) for unix_time in times]
    run.figures |= {"restore_count": len(ages), "max_cut_age_ms": round(max(ages) * 1000)}


def run_standby_failover(run: Run) -> None:
    """The primary and its archivers are killed under load."""
    run.start_cluster()
    url, archivers = start_archivers(run)
    with run_empty_cluster(run) as config, contextlib.ExitStack() as stack:
        with archivers, open_ledger(run).run_sessions() as ledger:
            load = start_main_job(run)
            wait_for_cut(run, url, 0)
            appliers = stack.enter_context(Parts(run, "standby", "follow", url, config))
            faults: list[Fault] = [appliers.kill_part, kill_leader, split_shard,
                                   archivers.kill_part]
            inject_faults(run, faults, faults, lambda: load.get_remaining_seconds() < 8)
            wait_for_cut(run, url, time.time())
            crash_time = time.time()
            run.cluster.stop_nodes(NODE_IDS)
        start_time = time.monotonic()
        promotion = require_success(
            run_program(run, "tandemkv", "standby", "promote", url, "--primary-is-down", config))
        cut_time, cut_number = parse_cuts(promotion)[0]
        run.figures |= {"promotion_ms": round((time.monotonic() - start_time) * 1000),
                        "lost_ms": round((crash_time - cut_time) * 1000)}
        exports = [run_program(run, "tandemkv", "export", *source) for source in (
            ["--archive", url, f"--at=cut:{cut_number}"], [config])]
        expected_lines, lines = (sorted(require_success(export).splitlines()) for export in exports)
        require_condition(lines == expected_lines, f"the standby differs from cut:{cut_number}")
        audit_cluster(run, config, ledger, exports[0].stderr)
