"""Records one machine's counters every second, and the times of its events, as JSON lines."""

import json
import re
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

from machine_counters import SECTOR_BYTES, TICKS_PER_SECOND, read_thread_counters

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SLEEPS_PER_SAMPLE = 10
METRICS_INTERVAL_SECONDS = 10


def read_cpu_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}


def read_device_counters() -> dict[str, dict[str, float]]:
    """Returns each counter by device."""
    interfaces = {name: fields.split() for name, fields in (
        line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])}
    disks = {fields[2]: fields for fields in map(
        str.split, Path("/proc/diskstats").read_text().splitlines())}
    columns = {"sent_bytes": (interfaces, 8, 1), "sent_packets": (interfaces, 9, 1),
               "received_bytes": (interfaces, 0, 1), "disk_bytes": (disks, 9, SECTOR_BYTES),
               "disk_busy_seconds": (disks, 12, 0.001)}
    return {counter: {name: int(fields[column]) * factor for name, fields in devices.items()}
            for counter, (devices, column, factor) in columns.items()}


def read_process_seconds(process_id: int) -> tuple[float, float]:
    """Returns the user and the system time."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) / TICKS_PER_SECOND, int(fields[12]) / TICKS_PER_SECOND


def measure_longest_pause() -> float:
    """Sleeps for a second in steps, and returns the seconds by which the worst step was late."""
    longest_seconds = 0.0
    for _ in range(SLEEPS_PER_SAMPLE):
        end_time = time.monotonic() + 1 / SLEEPS_PER_SAMPLE
        time.sleep(1 / SLEEPS_PER_SAMPLE)
        longest_seconds = max(longest_seconds, time.monotonic() - end_time)
    return longest_seconds


def fetch_metrics(address: str) -> dict[str, float]:
    """Returns a node's metrics, without the buckets of histograms."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=METRICS_INTERVAL_SECONDS) as response:
        samples = re.findall(r"(?m)^tandemkv_(\S+) (\S+)$", response.read().decode())
    return {name: round(float(value), 2) for name, value in samples if "_bucket{" not in name}


class MachineSampler:
    def __init__(self, output_path: Path) -> None:
        self.output = open(output_path, "ab", buffering=0)
        self.processes: list[subprocess.Popen] = []
        self.device_counters = read_device_counters()
        self.device_totals = dict.fromkeys(self.device_counters, 0.0)

    def record_event(self, name: str, **members: object) -> None:
        line = json.dumps({"event": name, "time": round(time.time(), 2)} | members) + "\n"
        self.output.write(line.encode())

    def update_device_totals(self) -> dict[str, float]:
        """Adds the highest increase of any device, since stacked devices count the same traffic."""
        previous, self.device_counters = self.device_counters, read_device_counters()
        for counter, values in self.device_counters.items():
            increase = max(value - previous[counter].get(name, 0) for name, value in values.items())
            self.device_totals[counter] = round(self.device_totals[counter] + increase, 2)
        return self.device_totals

    def record_sample(self, pause_seconds: float) -> None:
        process_ids = [process.pid for process in self.processes if process.returncode is None]
        try:
            seconds = [read_process_seconds(process_id) for process_id in process_ids]
            threads = read_thread_counters(process_ids)
        except (FileNotFoundError, ProcessLookupError):
            return  # A process has just exited.
        self.record_event(
            "sample", **read_cpu_seconds(), **self.update_device_totals(),
            pause_ms=round(1000 * pause_seconds),
            own_user=round(sum(user for user, _ in seconds), 2),
            own_system=round(sum(system for _, system in seconds), 2),
            own_runnable=round(
                sum(value for name, value in threads.items() if name.startswith("wait/")), 2))

    def record_samples(self) -> None:
        while True:
            self.record_sample(measure_longest_pause())

    def record_metrics(self, node_id: int, address: str) -> None:
        """Each event has only the metrics that have changed."""
        previous: dict[str, float] = {}
        while True:
            time.sleep(METRICS_INTERVAL_SECONDS)
            try:
                metrics = fetch_metrics(address)
            except OSError as error:
                self.record_event("metrics_error", node=node_id, message=str(error))
                continue
            self.record_event("metrics", node=node_id, values={
                name: value for name, value in metrics.items() if previous.get(name) != value})
            previous = metrics

    def start_sampling(self, metrics_addresses: dict[int, str]) -> None:
        """metrics_addresses has those of this machine's nodes, by node id."""
        threading.Thread(target=self.record_samples, daemon=True).start()
        for node in metrics_addresses.items():
            threading.Thread(target=self.record_metrics, args=node, daemon=True).start()
