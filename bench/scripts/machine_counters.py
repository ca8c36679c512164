"""Reads the kernel's counters of threads, disks and the network."""

import os
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

Counters = defaultdict[str, float]

SECTOR_BYTES = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def subtract_counters(end: Counters, start: Counters) -> Counters:
    return defaultdict(float, {name: value - start[name] for name, value in end.items()})


def read_thread_counters(process_ids: Iterable[int]) -> Counters:
    """Returns cpu/NAME and wait/NAME in seconds, and the written bytes/NAME, by thread name.

    The main thread is called loop. wait is the time for which a runnable thread had no core.
    """
    counters: Counters = defaultdict(float)
    for process_id in process_ids:
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            try:
                name = (thread / "comm").read_text().rstrip("0123456789\n")
                run_ns, wait_ns, _ = (thread / "schedstat").read_text().split()
                io = dict(line.split(": ") for line in (thread / "io").read_text().splitlines())
            except (FileNotFoundError, ProcessLookupError):
                continue  # The thread has exited.
            name = "loop" if thread.name == str(process_id) else name
            counters[f"cpu/{name}"] += int(run_ns) / 1e9
            counters[f"wait/{name}"] += int(wait_ns) / 1e9
            counters[f"bytes/{name}"] += int(io["wchar"])
    return counters


def read_core_counters(cores: Iterable[int]) -> Counters:
    """Returns idle_seconds. The rest of the time includes interrupts and kernel threads."""
    rows = {name: values for name, *values in map(
        str.split, Path("/proc/stat").read_text().splitlines())}
    idle_ticks = sum(int(ticks) for core in cores for ticks in rows[f"cpu{core}"][3:5])
    return defaultdict(float, idle_seconds=idle_ticks / TICKS_PER_SECOND)


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / TICKS_PER_SECOND


def measure_peak_steal(end_time: float) -> tuple[float, float]:
    """Waits until the monotonic end_time. Returns the most stolen cores in a second, and its start.

    A burst that fails requests can be too short to show in the mean, or in a control's p99.
    """
    peak = (0.0, time.monotonic())
    while (start_time := time.monotonic()) + 1 <= end_time:
        steal_seconds = read_steal_seconds()
        time.sleep(1)
        peak = max(peak, ((read_steal_seconds() - steal_seconds) / (time.monotonic() - start_time),
                          start_time))
    time.sleep(max(end_time - time.monotonic(), 0))
    return peak


def read_machine_counters(directory: Path) -> Counters:
    """Returns steal_seconds, packets, and disk_bytes for the device of directory, if it has one."""
    counters: Counters = defaultdict(float)
    counters["steal_seconds"] = read_steal_seconds()
    lines = Path("/proc/net/snmp").read_text().splitlines()
    for protocol, name in (("Tcp:", "OutSegs"), ("Udp:", "OutDatagrams")):
        names, values = (line.split() for line in lines if line.startswith(protocol))
        counters["packets"] += int(values[names.index(name)])
    device = directory.stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if statistics.exists():
        counters["disk_bytes"] = int(statistics.read_text().split()[6]) * SECTOR_BYTES
    return counters
