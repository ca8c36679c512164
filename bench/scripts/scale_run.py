#!/usr/bin/env python3
"""Runs the main job on many machines. See docs/scale.md.

Start the step run on every machine at once. Each does the part of its role, and waits for the
others through records in the cluster. The step serve restarts a server that has lost power.
"""

import argparse
import itertools
import json
import lzma
import subprocess
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

from machine_sampler import MachineSampler

WORKLOAD_DIRECTORY = Path(__file__).resolve().parent.parent / "workloads"
FULL_SHARD_COUNT = 400
SESSIONS_PER_SHARD = 5000
WARMUP_SECONDS = 10
EVENT_SECONDS = 20
MAX_PROBE_COUNT = 20
POLL_INTERVAL_SECONDS = 2
WAIT_TIMEOUT_SECONDS = 600
ROLES = ("server", "generator", "observer")


def read_workload(name: str) -> dict:
    return tomllib.loads((WORKLOAD_DIRECTORY / f"{name}.toml").read_text())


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
        peers = [machine for machine in machines if machine.role == self.machine.role]
        self.role_index = peers.index(self.machine)
        self.role_count = len(peers)
        self.shard_count = options.shards or len(self.servers) * options.nodes_per_server
        self.phases = read_workload(options.workload)["phases"]
        options.data_directory.mkdir(parents=True, exist_ok=True)
        options.output_directory.mkdir(parents=True, exist_ok=True)
        self.sampler = MachineSampler(options.output_directory / "machine.jsonl")
        self.config_path = options.data_directory / "cluster.toml"
        if not self.config_path.exists():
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
        hosts_path = self.options.data_directory / "hosts.txt"
        hosts_path.write_text("".join(f"{server.host} {server.zone}\n" for server in self.servers))
        subprocess.run(
            [self.options.bin_directory / "tandemkv", "configure", "--hosts", hosts_path,
             "--output", self.config_path, f"--shards={self.shard_count}",
             f"--nodes-per-host={self.options.nodes_per_server}",
             *self.get_credentials_options("--credentials-directory", "", "--trusted-network")],
            check=True, stdout=subprocess.DEVNULL)
        self.config_path.write_text(self.config_path.read_text().replace(
            "[settings]", "\n".join(["[settings]", *self.options.setting])))

    def get_credentials_options(self, name: str, role: str, *default: str) -> list[str]:
        directory = self.options.credentials_directory
        return [name, str(directory.resolve() / role)] if directory else list(default)

    def start_benchmark(self, name: str, workload: str, *arguments: object) -> subprocess.Popen:
        return self.start_program(
            name, "tandemkv-bench", "--config", self.config_path, "--json",
            "--workload", WORKLOAD_DIRECTORY / f"{workload}.toml",
            "--worker-index", self.role_index, *arguments)

    def start_main_job(self, name: str, *arguments: object) -> subprocess.Popen:
        scale = self.shard_count / FULL_SHARD_COUNT
        groups = read_workload("deployment")["groups"]
        settings = {f"groups.{group}.rate": groups[group]["rate"] * scale for group in groups} | {
            "groups.top_channel.rate":
                max(read_workload("scale")["groups"]["top_channel"]["rate"] * (1 - scale), 1),
            "groups.players.session_count": SESSIONS_PER_SHARD * self.shard_count,
            "player.account_count": self.options.accounts_per_shard * self.shard_count,
        }
        overrides = [f"--set={key}={value}" for key, value in settings.items()]
        return self.start_benchmark(name, self.options.workload, "--spin-us=0", *overrides,
                                    *arguments, *self.benchmark_options)

    def start_server(self) -> int:
        self.start_program("echo", "tandemkv-echo", "serve", f"{self.machine.host}:7000")
        node_count = self.options.nodes_per_server
        for index in range(node_count):
            self.sampler.processes.append(self.start_program(
                f"server-{index}", "tandemkv", "server", "--config", self.config_path,
                "--node-id", self.role_index * node_count + index + 1,
                "--data-directory", self.options.data_directory / f"node-{index}"))
        return 0

    def add_cluster_id(self) -> None:
        """Each machine has its own file. On an existing cluster, the command only writes the id."""
        if (self.machine.role, self.role_index) != ("server", 0):
            # Exit code 2 means that a cluster has answered. Unlike the command, this asks one node.
            self.wait_for_output(2, "get", "accounts:loaded", "absent",
                                 "--config", f"{self.servers[0].host}:7400",
                                 *self.get_credentials_options("--credentials", "client"))
        self.run_command("create", "cluster", "create", "--wait-seconds", WAIT_TIMEOUT_SECONDS)
        self.sampler.record_event("joined")

    def wait_for_output(self, exit_code: int, *arguments: object) -> str:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        command = [self.options.bin_directory / "tandemkv", *map(str, arguments)]
        while True:
            result = subprocess.run(command, capture_output=True, text=True)
            if result.returncode == exit_code:
                return result.stdout
            if time.monotonic() > deadline:
                raise SystemExit(f"{arguments} did not exit with {exit_code} within "
                                 f"{WAIT_TIMEOUT_SECONDS} s. {result.stderr}")
            time.sleep(POLL_INTERVAL_SECONDS)

    def wait_for_field(self, key: str, field: str) -> str:
        return self.wait_for_output(0, "get", key, field, "--config", self.config_path)

    def wait_for_start_time(self) -> float:
        """Returns the Unix time of the warm-up's start, on which the generators agree."""
        return int(self.wait_for_field(f"{self.options.run_id}:start", "unix_ms")) / 1000

    def wait_for_phase_times(self) -> list[float]:
        """Returns the Unix time of each phase's start, and of the last one's end."""
        times = list(itertools.accumulate((phase["weight"] for phase in self.phases),
                                          initial=self.wait_for_start_time() + WARMUP_SECONDS))
        self.sampler.record_event(
            "schedule", phases=[phase["name"] for phase in self.phases], times=times)
        return times

    def run_server(self) -> int:
        self.start_server()
        self.add_cluster_id()
        exit_code = self.start_main_job("load", "--stages=load", "--run-id=accounts", "--threads=1",
                                        "--worker-count", self.role_count).wait()
        self.sampler.record_event("loaded")
        if exit_code == 0:
            wait_until(self.wait_for_phase_times()[-1] + POLL_INTERVAL_SECONDS)
        return exit_code

    def probe_network(self) -> None:
        if self.role_index < MAX_PROBE_COUNT:
            addresses = [f"{server.host}:7000" for server in self.servers]
            for phase, start_time in zip(self.phases, self.wait_for_phase_times()):
                wait_until(start_time)
                self.start_program(f"probe-{phase['name']}", "tandemkv-echo", "probe", *addresses,
                                   "--rate=50", "--duration", phase["weight"] - 2)

    def generate_load(self) -> int:
        self.add_cluster_id()
        self.wait_for_field("accounts:loaded", "complete")
        history_path = self.options.data_directory / "history.jsonl"
        benchmark = self.start_main_job(
            "run", "--stages", "load", "run", "audit", "--run-id", self.options.run_id,
            "--threads", self.options.generator_threads,
            "--worker-count", self.role_count, "--history", history_path,
            "--history-shards", self.options.history_shard, "--history-clock-error-ms=100")
        self.sampler.processes.append(benchmark)
        self.probe_network()
        exit_code = benchmark.wait()
        self.sampler.record_event("audited")
        compress_history(history_path, self.options.output_directory / "history.jsonl.xz")
        return exit_code

    def run_events(self) -> int:
        """Adds the lag and the auction. The first observer also records the status and report."""
        self.add_cluster_id()
        names = [phase["name"] for phase in self.phases] + ["end"]
        phase_times = dict(zip(names, self.wait_for_phase_times()))
        processes = []
        for name, phase_time in phase_times.items():
            print(f"phase {name} starts at Unix time {phase_time:.1f}", flush=True)
            if name in ("replication_lag", "hot_auction"):
                processes.append(self.start_benchmark(
                    name, name, f"--run-id={self.options.run_id}-{name}", "--threads=1",
                    "--worker-count", self.role_count, "--start-time", phase_time,
                    "--duration", EVENT_SECONDS, "--set=groups.players.rate=100",
                    "--set=groups.players.session_count=1000"))
        if self.role_index == 0:
            for name, status_time in phase_times.items():
                wait_until(status_time)
                self.run_command(f"status-before-{name}", "status", "--json")
            processes.append(self.start_main_job(
                "report", "--stages=report", "--run-id", self.options.run_id,
                "--worker-count", self.generator_count))
        return max((abs(process.wait()) for process in processes), default=0)

    def run_role(self) -> int:
        actions = (self.run_server, self.generate_load, self.run_events)
        self.sampler.record_event("started", host=self.machine.host, role=self.machine.role)
        self.sampler.start_sampling()
        return actions[ROLES.index(self.machine.role)]()


def wait_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def compress_history(input_path: Path, output_path: Path) -> None:
    """Omits the sessions whose only request is the final flush."""
    lines = input_path.read_text().splitlines(keepends=True)
    events = [json.loads(line) for line in lines]
    sessions = {(event["client"], event["session"]) for event in events if event.get("operations")}
    with lzma.open(output_path, "wt") as output:
        output.writelines(
            line for line, event in zip(lines, events)
            if "session" not in event or (event["client"], event["session"]) in sessions)


def main() -> int:
    steps = {"run": ScaleRun.run_role, "serve": ScaleRun.start_server}
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("step", choices=steps)
    parser.add_argument("--machines", type=Path, required=True,
                        help="lines of HOST server ZONE, HOST generator or HOST observer")
    parser.add_argument("--index", type=int, required=True, help="this machine's line, from 0")
    parser.add_argument("--bin-directory", type=Path, default=Path("build/bin"))
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--workload", choices=("scale", "scale_limits"), default="scale")
    parser.add_argument("--nodes-per-server", type=int, default=1)
    parser.add_argument("--shards", type=int, help="default: one per node")
    parser.add_argument("--generator-threads", type=int, default=1)
    parser.add_argument("--credentials-directory", type=Path,
                        help="output of tandemkv credentials create, to use TLS")
    parser.add_argument("--setting", action="append", default=[], metavar="KEY=TOML_VALUE")
    parser.add_argument("--accounts-per-shard", type=int, default=25_000)
    parser.add_argument("--history-shard", type=int, default=1)
    parser.add_argument("--run-id", default="scale")
    options, benchmark_options = parser.parse_known_args()
    return steps[options.step](ScaleRun(options, benchmark_options))


if __name__ == "__main__":
    raise SystemExit(main())
