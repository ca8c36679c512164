"""Records one machine's counters every second, and the times of its events, as JSON lines."""

import json
import subprocess
import threading
import time
from pathlib import Path

from machine_counters import SECTOR_BYTES, TICKS_PER_SECOND, read_thread_counters

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_cpu_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}


def read_device_counters() -> dict[str, float]:
    """Returns the highest value of any device, because stacked devices count the same traffic."""
    interfaces = [line.split(":")[1].split()
                  for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "sent_bytes": max(int(fields[8]) for fields in interfaces),
        "sent_packets": max(int(fields[9]) for fields in interfaces),
        "disk_bytes": max(int(fields[9]) for fields in disks) * SECTOR_BYTES,
        "disk_busy_seconds": max(int(fields[12]) for fields in disks) / 1000,
    }


def read_process_seconds(process_id: int) -> tuple[float, float]:
    """Returns the user and the system time."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) / TICKS_PER_SECOND, int(fields[12]) / TICKS_PER_SECOND


class MachineSampler:
    def __init__(self, output_path: Path) -> None:
        self.output = open(output_path, "a", buffering=1)
        self.processes: list[subprocess.Popen] = []

    def record_event(self, name: str, **members: object) -> None:
        self.output.write(json.dumps({"event": name, "time": time.time()} | members) + "\n")

    def record_sample(self) -> None:
        process_ids = [process.pid for process in self.processes if process.returncode is None]
        try:
            seconds = [read_process_seconds(process_id) for process_id in process_ids]
            threads = read_thread_counters(process_ids)
        except (FileNotFoundError, ProcessLookupError):
            return  # A process has just exited.
        self.record_event(
            "sample", **read_cpu_seconds(), **read_device_counters(),
            own_user=sum(user for user, _ in seconds),
            own_system=sum(system for _, system in seconds),
            own_runnable=sum(value for name, value in threads.items() if name.startswith("wait/")))

    def record_samples(self) -> None:
        while True:
            self.record_sample()
            time.sleep(1)

    def start_sampling(self) -> None:
        threading.Thread(target=self.record_samples, daemon=True).start()
