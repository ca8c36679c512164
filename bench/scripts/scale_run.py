#!/usr/bin/env python3
"""Runs the main job on many machines, in steps. See docs/scale.md.

serve   On each server. It runs until its nodes exit. Repeat it after a power loss.
create  On one machine. It prints the --cluster-id of the later steps.
load    On each server. It stores the accounts.
run     On each generator and observer. It waits for the accounts, and ends with the audit.
"""

import argparse
import itertools
import json
import lzma
import re
import subprocess
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from machine_sampler import MachineSampler

WORKLOAD_DIRECTORY = Path(__file__).resolve().parent.parent / "workloads"
FULL_SHARD_COUNT = 400
SESSIONS_PER_SHARD = 5000
EVENT_SECONDS = 20
MAX_PROBE_COUNT = 20
ECHO_PORT_OFFSET = -1
METRICS_PORT_OFFSET = 100
# Each poll is a new process, whose first connection costs a node a certificate handshake.
MAX_POLLS_PER_SECOND = 100
WAIT_TIMEOUT_SECONDS = 1800
ROLES = ("server", "generator", "observer")
OMITTED_REPORT_MEMBERS = ("timeline", "shards", "resources", "steps", "paths", "phases",
                          "phase_steps")
MIN_LISTED_OUTAGE_MS = 250


def read_workload(name: str) -> dict:
    return tomllib.loads((WORKLOAD_DIRECTORY / f"{name}.toml").read_text())


def format_toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def make_phases(workload: dict, assignments: list[str]) -> list[dict]:
    """Each assignment is PHASE=SECONDS, and 0 removes the phase."""
    phases = {phase["name"]: phase for phase in workload["phases"]}
    for name, _, seconds in (assignment.partition("=") for assignment in assignments):
        if name not in phases or not seconds.isdigit():
            raise SystemExit(f"--phase {name}={seconds}: expected one of {list(phases)} and a "
                             "number of seconds")
        phases[name]["weight"] = int(seconds)
    return [phase for phase in phases.values() if phase["weight"] > 0]


@dataclass
class Machine:
    host: str
    role: str
    zone: str = ""


class ScaleRun:
    def __init__(self, options: argparse.Namespace, benchmark_options: list[str]) -> None:
        self.options = options
        self.benchmark_options = benchmark_options
        lines = options.machines.read_text(encoding="utf-8-sig").splitlines()
        machines = [Machine(*line.split()) for line in lines if line.strip()]
        if unknown_roles := {machine.role for machine in machines} - set(ROLES):
            raise SystemExit(f"{options.machines} has roles {unknown_roles}; expected {ROLES}")
        self.machine = machines[options.index]
        self.servers = [machine for machine in machines if machine.role == "server"]
        self.generator_count = sum(machine.role == "generator" for machine in machines)
        if self.generator_count < 2:
            raise SystemExit(f"{options.machines} has {self.generator_count} generators; a single "
                             "one publishes no start time, so at least 2 are required")
        roles = [machine.role for machine in machines]
        self.role_index = roles[:options.index].count(self.machine.role)
        self.role_count = roles.count(self.machine.role)
        self.shard_count = options.shards or len(self.servers) * options.nodes_per_server
        self.workload = read_workload(options.workload)
        self.phases = make_phases(self.workload, options.phase)
        options.data_directory.mkdir(parents=True, exist_ok=True)
        options.output_directory.mkdir(parents=True, exist_ok=True)
        self.sampler = MachineSampler(options.output_directory / "machine.jsonl")
        self.sampler.record_event(options.step, host=self.machine.host, role=self.machine.role,
                                  time_zone=time.strftime("%z"))
        self.config_path = options.data_directory / f"{options.step}.toml"
        self.write_config()

    def start_program(self, log_name: str, program: str, *arguments: object) -> subprocess.Popen:
        directory = self.options.output_directory
        with open(directory / f"{log_name}.out", "a") as output:
            with open(directory / f"{log_name}.log", "a") as log:
                command = [self.options.bin_directory / program, *map(str, arguments)]
                return subprocess.Popen(command, stdout=output, stderr=log)

    def run_command(self, log_name: str, *arguments: object) -> int:
        return self.start_program(
            log_name, "tandemkv", *arguments, "--config", self.config_path).wait()

    def write_config(self) -> None:
        options = self.options
        hosts_path = self.config_path.with_suffix(".hosts")
        hosts_path.write_text("".join(f"{server.host} {server.zone}\n" for server in self.servers))
        self.config_path.unlink(missing_ok=True)
        subprocess.run(
            [options.bin_directory / "tandemkv", "configure", "--hosts", hosts_path,
             "--output", self.config_path, f"--shards={self.shard_count}",
             f"--nodes-per-host={options.nodes_per_server}", f"--base-port={options.base_port}",
             f"--metrics-base-port={options.base_port + METRICS_PORT_OFFSET}",
             f"--credentials-directory={options.credentials_directory.resolve()}"
             if options.credentials_directory else "--trusted-network"],
            check=True, stdout=subprocess.DEVNULL)
        text = self.config_path.read_text().replace(
            "[settings]", "\n".join(["[settings]", *options.setting]))
        id_line = f'cluster_id = "{options.cluster_id}"\n' if options.cluster_id else ""
        self.config_path.write_text(id_line + text)

    def start_benchmark(self, name: str, workload: str, *arguments: object) -> subprocess.Popen:
        return self.start_program(
            name, "tandemkv-bench", "--config", self.config_path, "--json", "--spin-us=0",
            "--workload", WORKLOAD_DIRECTORY / f"{workload}.toml",
            "--worker-index", self.role_index, *arguments)

    def start_main_job(self, name: str, *arguments: object) -> subprocess.Popen:
        scale = self.shard_count / FULL_SHARD_COUNT
        groups = read_workload("deployment")["groups"]
        settings = {f"groups.{group}.rate": groups[group]["rate"] * scale for group in groups} | {
            "groups.players.session_count": SESSIONS_PER_SHARD * self.shard_count,
            "player.account_count": self.options.accounts_per_shard * self.shard_count,
            "duration_seconds": sum(phase["weight"] for phase in self.phases),
            "phases": self.phases,
            "warmup_seconds": self.options.warmup_seconds,
        }
        if self.options.workload != "slice":
            settings["groups.top_channel.rate"] = max(
                read_workload("scale")["groups"]["top_channel"]["rate"] * (1 - scale), 1)
        overrides = [f"--set={key}={format_toml(value)}" for key, value in settings.items()]
        return self.start_benchmark(name, self.options.workload, *overrides, *arguments,
                                    *self.benchmark_options)

    def get_echo_address(self, server: Machine) -> str:
        return f"{server.host}:{self.options.base_port + ECHO_PORT_OFFSET}"

    def run_nodes(self) -> int:
        options = self.options
        echo = self.start_program(
            "echo", "tandemkv-echo", "serve", self.get_echo_address(self.machine))
        metrics_addresses = {}
        for index in range(options.nodes_per_server):
            node_id = self.role_index * options.nodes_per_server + index + 1
            metrics_addresses[node_id] = (
                f"{self.machine.host}:{options.base_port + METRICS_PORT_OFFSET + index}")
            self.sampler.processes.append(self.start_program(
                f"server-{index}", "tandemkv", "server", "--config", self.config_path,
                "--node-id", node_id, "--data-directory", options.data_directory / f"node-{index}"))
        self.sampler.start_sampling(metrics_addresses)
        exit_code = wait_for_processes(self.sampler.processes)
        echo.terminate()
        return exit_code

    def create_cluster(self) -> int:
        exit_code = self.run_command(
            "create", "cluster", "create", "--wait-seconds", WAIT_TIMEOUT_SECONDS)
        if exit_code == 0:
            self.sampler.record_event("created")
            print(tomllib.loads(self.config_path.read_text())["cluster_id"])
        return exit_code

    def load_accounts(self) -> int:
        exit_code = self.start_main_job("load", "--stages=load", "--run-id=accounts", "--threads=1",
                                        "--worker-count", self.role_count).wait()
        self.sampler.record_event("loaded", exit_code=exit_code)
        return exit_code

    def wait_for_field(self, key: str, field: str) -> str:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        command = [self.options.bin_directory / "tandemkv", "get", key, field,
                   "--config", self.config_path]
        while (result := subprocess.run(command, capture_output=True, text=True)).returncode != 0:
            if time.monotonic() > deadline:
                raise SystemExit(f"{key} has no field {field} after {WAIT_TIMEOUT_SECONDS} s. "
                                 f"{result.stderr}")
            time.sleep(max(self.role_count / MAX_POLLS_PER_SECOND, 1))
        return result.stdout

    def record_phase_times(self, warmup_start_time: float) -> list[float]:
        """Returns the Unix time of each phase's start, and of the last one's end."""
        times = list(itertools.accumulate((phase["weight"] for phase in self.phases),
                                          initial=warmup_start_time + self.options.warmup_seconds))
        self.sampler.record_event(
            "schedule", phases=[phase["name"] for phase in self.phases], times=times)
        return times

    def probe_network(self, benchmark: subprocess.Popen) -> None:
        log_path = self.options.output_directory / "run.log"
        while not (match := re.search(r"starts at Unix time (\S+)\n", log_path.read_text())):
            if benchmark.poll() is not None:
                return
            time.sleep(1)
        times = self.record_phase_times(float(match[1]))
        if self.role_index % -(-self.role_count // MAX_PROBE_COUNT) == 0:
            for phase, start_time in zip(self.phases, times):
                wait_until(start_time)
                self.start_program(
                    f"probe-{phase['name']}", "tandemkv-echo", "probe", "--rate=50",
                    *map(self.get_echo_address, self.servers), "--duration", phase["weight"] - 2)

    def generate_load(self) -> int:
        options = self.options
        time.sleep(self.role_index / MAX_POLLS_PER_SECOND)
        self.wait_for_field("accounts:loaded", "complete")
        history_path = options.data_directory / f"{options.run_id}-history.jsonl"
        failures_path = options.data_directory / f"{options.run_id}-failures.jsonl"
        history_options = [] if options.history_shard is None else [
            "--history", history_path, "--history-shards", options.history_shard,
            "--history-clock-error-ms=100"]
        benchmark = self.start_main_job(
            "run", "--stages", "load", "run", "audit", "--run-id", options.run_id,
            "--threads", options.generator_threads, "--worker-count", self.role_count,
            "--no-admin", "--failure-log", failures_path, *history_options)
        self.sampler.processes.append(benchmark)
        self.probe_network(benchmark)
        if benchmark.wait() not in (0, 1):
            return benchmark.returncode
        self.sampler.record_event("audited")
        self.sampler.record_event("failures", **count_failures(failures_path))
        shorten_report(options.output_directory / "run.out")
        if history_options:
            compress_history(history_path, options.output_directory / "history.jsonl.xz")
        return benchmark.returncode

    def run_events(self) -> int:
        """Adds the lag and the auction. The first observer also records the status and report."""
        run_id = self.options.run_id
        start_time = int(self.wait_for_field(f"{run_id}:start", "unix_ms")) / 1000
        names = [phase["name"] for phase in self.phases] + ["end"]
        phase_times = dict(zip(names, self.record_phase_times(start_time)))
        processes = []
        for name, phase_time in phase_times.items():
            print(f"phase {name} starts at Unix time {phase_time:.1f}", flush=True)
            if name in ("replication_lag", "hot_auction"):
                processes.append(self.start_benchmark(
                    name, name, f"--run-id={run_id}-{name}", "--threads=1",
                    "--worker-count", self.role_count, "--start-time", phase_time,
                    "--duration", EVENT_SECONDS, "--set=groups.players.rate=100",
                    "--set=groups.players.session_count=1000"))
        if self.role_index == 0:
            for name, status_time in phase_times.items():
                wait_until(status_time)
                self.run_command(f"status-before-{name}", "status", "--json")
            processes.append(self.start_main_job(
                "report", "--stages=report", "--run-id", run_id,
                "--worker-count", self.generator_count))
        exit_code = wait_for_processes(processes)
        self.sampler.record_event("reported")
        return exit_code

    def run_clients(self) -> int:
        self.sampler.start_sampling({})
        return self.generate_load() if self.machine.role == "generator" else self.run_events()


def wait_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def wait_for_processes(processes: list[subprocess.Popen]) -> int:
    return max((abs(process.wait()) for process in processes), default=0)


def count_failures(path: Path) -> dict[str, list]:
    """Returns the failures' distinct messages without numbers, and their counts.

    A row of counts has the second of the scheduled time, the shard, the index of the message and
    the count.
    """
    indexes: dict[str, int] = {}
    counts: Counter[tuple[int, int | None, int]] = Counter()
    with open(path) as lines:
        for failure in map(json.loads, lines):
            message = re.sub(r"'.*?'|\".*?\"|\d+", "N", f"{failure['code']}: {failure['message']}")
            index = indexes.setdefault(message, len(indexes))
            counts[int(failure["scheduled_seconds"]), failure["shard"], index] += 1
    return {"messages": list(indexes), "counts": [[*key, count] for key, count in counts.items()]}


def shorten_report(path: Path) -> None:
    """The observer has the merged report, so a generator keeps only its totals and outages.

    An outage has the shard, the start in seconds and the duration in ms.
    """
    report = json.loads(path.read_text())
    report["outages"] = [
        [shard, round(row["max_unavailable_start_seconds"], 2), round(row["max_unavailable_ms"])]
        for shard, row in enumerate(report["shards"])
        if row["max_unavailable_ms"] >= MIN_LISTED_OUTAGE_MS]
    path.write_text(json.dumps(
        {name: value for name, value in report.items() if name not in OMITTED_REPORT_MEMBERS}))


def omit_redundant_flushes(events: list[dict]) -> Iterator[dict]:
    """Takes one session's events. Omits each successful flush that has no request to confirm.

    A history of some shards has a flush for every strong request to the other shards.
    """
    requests: defaultdict[int, list[dict]] = defaultdict(list)
    for event in events:
        requests[event.get("request", 0)].append(event)
    is_flushed = True
    for _, group in sorted(requests.items()):
        is_successful_flush = {event["type"] for event in group} == {"invoke", "complete"} and all(
            not event.get("operations") and event.get("status", "ok") == "ok" for event in group)
        if not (is_successful_flush and is_flushed):
            yield from group
        is_flushed = is_successful_flush


def compress_history(input_path: Path, output_path: Path) -> None:
    """Omits the sessions that have no request to the recorded shard, and redundant flushes."""
    sessions: defaultdict[tuple[int, int], list[dict]] = defaultdict(list)
    kept_events = []
    for event in map(json.loads, input_path.read_text().splitlines()):
        if "session" in event:
            sessions[event["client"], event["session"]].append(event)
        else:
            kept_events.append(event)
    for events in sessions.values():
        if any(event.get("operations") for event in events):
            kept_events.extend(omit_redundant_flushes(events))
    with lzma.open(output_path, "wt") as output:
        output.writelines(json.dumps(event, separators=(",", ":")) + "\n" for event in kept_events)


def main() -> int:
    steps = {"serve": ScaleRun.run_nodes, "create": ScaleRun.create_cluster,
             "load": ScaleRun.load_accounts, "run": ScaleRun.run_clients}
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=steps)
    parser.add_argument("--machines", type=Path, required=True,
                        help="lines of HOST server ZONE, HOST generator or HOST observer; "
                             "a host may have several generators")
    parser.add_argument("--index", type=int, required=True, help="this machine's line, from 0")
    parser.add_argument("--cluster-id", help="for load and run, and for serve on an empty disk")
    parser.add_argument("--bin-directory", type=Path, default=Path("build/bin"))
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--workload", choices=("scale", "scale_limits", "slice"), default="scale")
    parser.add_argument("--phase", action="append", default=[], metavar="NAME=SECONDS",
                        help="changes the duration of a phase; 0 omits it")
    parser.add_argument("--warmup-seconds", type=int, default=10)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--nodes-per-server", type=int, default=1)
    parser.add_argument("--shards", type=int, help="default: one per node")
    parser.add_argument("--generator-threads", type=int, default=1)
    parser.add_argument("--credentials-directory", type=Path,
                        help="output of tandemkv credentials create, to use TLS")
    parser.add_argument("--setting", action="append", default=[], metavar="KEY=TOML_VALUE")
    parser.add_argument("--accounts-per-shard", type=int, default=25_000)
    parser.add_argument("--history-shard", type=int, help="records the requests to this shard")
    parser.add_argument("--run-id", default="scale")
    options, benchmark_options = parser.parse_known_args()
    if options.step in ("load", "run") and not options.cluster_id:
        parser.error(f"the step {options.step} requires the --cluster-id that create prints")
    return steps[options.step](ScaleRun(options, benchmark_options))


if __name__ == "__main__":
    raise SystemExit(main())
