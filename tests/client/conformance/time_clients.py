#!/usr/bin/env python3
"""Times each client of TANDEMKV_LANGUAGES beside C++ and C, with the workload of driver.py.

It prints the median and range of three alternating runs, after one that warms up.
"""

import argparse
import contextlib
import re
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from driver import Driver, build_driver, select_languages

# Each has the baseline, the session count and the value size.
WORKLOADS = {"1,000 sessions, requests/s": ("cxx", 1000, 100),
             "1 session, median µs": ("c", 1, 100),
             "4 sessions with 1 MB, requests/s": ("cxx", 4, 1_000_000)}


def run_workload(driver, session_count, value_bytes, seconds):
    """Returns the rate, or for one session the median latency."""
    start_time = time.monotonic()
    reply_count, median_ns = driver.run_command(
        "time", session_count, value_bytes, int(seconds * 1000), f"timing:{time.time_ns()}",
        timeout_seconds=seconds + 120)
    return median_ns / 1000 if session_count == 1 else reply_count / (time.monotonic() - start_time)


def read_resident_mebibytes(driver):
    status = Path(f"/proc/{driver.process.pid}/status").read_text()
    return int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) // 1024


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, help="a running cluster")
    parser.add_argument("--bin-directory", type=Path, default="build/bin")
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--memory-minutes", type=int, default=0,
                        help="instead print each client's resident MiB after each minute of load")
    options = parser.parse_args()
    languages = select_languages("mono go java node")
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        drivers = {}
        for language in ["cxx", "c", *languages]:
            command = build_driver(language, options.bin_directory.resolve(), directory / language)
            drivers[language] = resources.enter_context(
                Driver(command, directory / f"{language}.log"))
            if (outcome := drivers[language].open_client(options.config))["status"] != "ok":
                raise SystemExit(outcome["message"])
        if options.memory_minutes:
            return print_memory({name: drivers[name] for name in languages}, options.memory_minutes)
        for title, (baseline, *workload) in WORKLOADS.items():
            names = [baseline, *languages]
            runs = [[run_workload(drivers[name], *workload, options.seconds) for name in names]
                    for _ in range(4)][1:]
            print(title)
            for name, figures in zip(names, zip(*runs)):
                print(f"  {name:7}{statistics.median(figures):10,.0f}"
                      f" ({min(figures):,.0f} to {max(figures):,.0f})", flush=True)


def print_memory(drivers, minute_count):
    with ThreadPoolExecutor(len(drivers)) as pool:
        for minute in range(1, minute_count + 1):
            rates = list(pool.map(lambda driver: run_workload(driver, 1000, 100, 60),
                                  drivers.values()))
            print(f"minute {minute}:", ", ".join(
                f"{name} {read_resident_mebibytes(driver)} MiB at {rate:,.0f}/s"
                for (name, driver), rate in zip(drivers.items(), rates)), flush=True)


if __name__ == "__main__":
    main()
