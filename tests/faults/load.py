"""Runs tandemkv-bench beside a scenario, and checks the history that it records."""

import json
import subprocess
import time
from pathlib import Path

from cluster import (RECOVERY_TIMEOUT_SECONDS, Cluster, Json, require_condition, start_process,
                     wait_until)


def check_history(cluster: Cluster, path: Path) -> dict[str, int]:
    """Returns the counts that tandemkv-check prints."""
    result = subprocess.run([f"{cluster.bin_directory}/tandemkv-check", path],
                            capture_output=True, text=True)
    path.with_suffix(".log").write_text(result.stdout + result.stderr)
    require_condition(result.returncode == 0,
                      f"tandemkv-check failed: {result.stdout[:3000]}{result.stderr}")
    return {name: int(count) for name, count in
            (line.split("=") for line in result.stdout.splitlines())}


class Load:
    def __init__(self, cluster: Cluster, workload: Path, duration_seconds: float,
                 arguments: list[str], name: str = "bench") -> None:
        self.cluster = cluster
        self.duration_seconds = duration_seconds
        self.history_path = cluster.directory / f"{name}_history.jsonl"
        self.report_path = cluster.directory / f"{name}.json"
        self.log_path = cluster.directory / f"{name}.log"
        self.majority_losses: list[tuple[int, int]] = []  # In ns of the monotonic clock.
        with self.report_path.open("w") as report, self.log_path.open("w") as log:
            self.process = start_process([
                f"{cluster.bin_directory}/tandemkv-bench", f"--config={cluster.config_path}",
                f"--workload={workload}", f"--duration={duration_seconds}", "--json",
                f"--history={self.history_path}", *arguments], report, log)
        self.start_time = time.monotonic()

    def wait_for_phase(self, name: str = "") -> None:
        """Without a name, waits for the first phase and sets start_time."""
        def has_started() -> bool:
            self.cluster.check_processes()
            require_condition(self.process.poll() is None,
                              f"tandemkv-bench exited early: {self.log_path.read_text()}")
            return f"measuring phase {name}" in self.log_path.read_text()

        wait_until(has_started, f"the start of phase {name!r}")
        self.cluster.log_event(f"phase {name}")
        if not name:
            self.start_time = time.monotonic()

    def get_remaining_seconds(self) -> float:
        return self.start_time + self.duration_seconds - time.monotonic()

    def wait_for_report(self) -> Json:
        """Returns the benchmark's report. Call it when the cluster can serve the audit."""
        exit_code = self.process.wait(self.get_remaining_seconds() + 2 * RECOVERY_TIMEOUT_SECONDS)
        self.cluster.check_processes()
        require_condition(exit_code in (0, 1),
                          f"tandemkv-bench failed: {self.log_path.read_text()}")
        report: Json = json.loads(self.report_path.read_text())
        return report

    def check_history(self) -> dict[str, int]:
        with self.history_path.open("a") as history:
            for start_time, end_time in self.majority_losses:
                print(json.dumps({"type": "majority_loss", "time": start_time,
                                  "end_time": end_time}), file=history)
        return check_history(self.cluster, self.history_path)

    def check_results(self) -> tuple[Json, dict[str, int]]:
        """Requires a passed history check and audit. Returns the report and the check's counts."""
        report = self.wait_for_report()
        counts = self.check_history()
        require_condition(report["violation_count"] == 0 and report["audit_scope"] == "full",
                          f"audit_scope={report['audit_scope']} violations={report['violations']}")
        require_condition(counts["unanswered_request_count"] == 0, f"missing replies: {counts}")
        require_condition(counts["undecided_write_count"] == 0, f"unresolved writes: {counts}")
        return report, counts

    def get_strong_latencies(self, start_time: int, end_time: int) -> list[float]:
        """Returns the seconds until each strong request invoked in the interval had its reply."""
        invocation_times: dict[tuple[int, ...], int] = {}
        completion_times: dict[tuple[int, ...], int] = {}
        with self.history_path.open() as history:
            for event in map(json.loads, history):
                request_id = tuple(event.get(name, 0) for name in ("client", "session", "request"))
                if event.get("consistency") == "strong" and start_time < event["time"] < end_time:
                    invocation_times[request_id] = event["time"]
                elif event["type"] == "complete":
                    completion_times[request_id] = event["time"]
        return [(completion_times[request_id] - invocation_time) / 1e9
                for request_id, invocation_time in invocation_times.items()]
