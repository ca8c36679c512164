#!/usr/bin/env python3
"""Times the archive of the main job. Other arguments go to the benchmark.

cost: the nodes' CPU time and the players' latency, alternately without and with an archiver.
throughput: a backlog of the log, the bases, an export and a restore, in one and in four processes.
"""

import argparse
import contextlib
import copy
import os
import shutil
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import harness

# Each timed process gets one of the last four cores, which stands for another machine.
CORES = sorted(os.sched_getaffinity(0))
PROCESS_CORES = CORES[-4:]
Metrics = dict[str, float]


def start_part(cluster: harness.LocalCluster, index: int, count: int,
               arguments: Sequence[object]) -> subprocess.Popen[bytes]:
    with harness.restrict_cores([PROCESS_CORES[index]]):
        return subprocess.Popen(
            [cluster.options.bin_directory / "tandemkv", *map(str, arguments), "--config",
             cluster.get_config_path(), f"--part={index + 1}/{count}"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


@contextlib.contextmanager
def run_archivers(cluster: harness.LocalCluster, directory: Path,
                  count: int) -> Iterator[Callable[[], list[Metrics]]]:
    """Yields a function that returns the metrics of each."""
    addresses = [f"127.0.0.1:{cluster.options.base_port + 50 + index}" for index in range(count)]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def fetch_metrics(address: str) -> Metrics:
        while all(process.poll() is None for process in processes):
            with contextlib.suppress(OSError), opener.open(f"http://{address}/metrics") as page:
                samples = (line.split() for line in page.read().decode().splitlines())
                return {words[0].removeprefix("tandemkv_"): float(words[-1])
                        for words in samples if words[0] != "#"}
            time.sleep(0.01)
        raise RuntimeError("an archiver has exited")

    directory.mkdir(exist_ok=True)
    processes = [start_part(cluster, index, count, ["archive", "run", f"file://{directory}",
                                                    f"--metrics-address={addresses[index]}"])
                 for index in range(count)]
    try:
        yield lambda: list(map(fetch_metrics, addresses))
    finally:
        for process in processes:
            process.kill()
            process.wait()


def wait_for_new_cut(fetch_metrics: Callable[[], list[Metrics]], min_time: float) -> list[Metrics]:
    while True:
        metrics = fetch_metrics()
        if (metrics[0]["archive_last_cut"] > 0 and
                time.time() - metrics[0]["archive_recovery_point_seconds"] > min_time):
            return metrics
        time.sleep(0.05)


def sum_metric(metrics: list[Metrics], name: str) -> float:
    return sum(item[name] for item in metrics)


def time_cost(cluster: harness.LocalCluster, command: list[object], directory: Path) -> None:
    cluster.run_tandemkv("config", "set", "cut_interval=0s", "--config", cluster.get_config_path())
    print("alone:   ", harness.format_summary(harness.run_benchmark(command)), flush=True)
    samples: list[Metrics] = []
    has_ended = threading.Event()
    with run_archivers(cluster, directory, 1) as fetch_metrics:
        def sample_metrics() -> None:
            while not has_ended.wait(0.1):
                samples.extend(fetch_metrics())

        wait_for_new_cut(fetch_metrics, time.time())
        sampler = threading.Thread(target=sample_metrics)
        try:
            report = harness.run_benchmark(command, {"": sampler.start})
        finally:
            has_ended.set()
        sampler.join()
    ages = sorted(sample["archive_recovery_point_seconds"] for sample in samples)
    cpu_seconds = samples[-1]["cpu_seconds_total"] - samples[0]["cpu_seconds_total"]
    print("archived:", harness.format_summary(report),
          f" recovery point p50/max {ages[len(ages) // 2]:.1f}/{ages[-1]:.1f} s",
          f" archiver's CPU {cpu_seconds:.1f} s  gaps {samples[-1]['archive_gaps_total']:.0f}",
          flush=True)
    shutil.rmtree(directory)


def time_parts(cluster: harness.LocalCluster, count: int, *arguments: object) -> str:
    start_time, start_times = time.monotonic(), os.times()
    processes = [start_part(cluster, index, count, arguments) for index in range(count)]
    if any([process.wait() for process in processes]):
        raise RuntimeError(f"tandemkv {arguments} failed")
    cpu_seconds = sum(os.times()[2:4]) - sum(start_times[2:4])
    return f"{arguments[0]} {time.monotonic() - start_time:.1f} s (CPU {cpu_seconds:.1f} s)"


def time_archivers(cluster: harness.LocalCluster, directory: Path, count: int, min_time: float,
                   metric_name: str) -> str:
    """Until the first cut after min_time."""
    start_time, start_cpu_seconds = time.monotonic(), cluster.get_cpu_seconds()
    with run_archivers(cluster, directory, count) as fetch_metrics:
        metrics = wait_for_new_cut(fetch_metrics, min_time)
        if sum_metric(metrics, "archive_gaps_total") > 0:
            raise RuntimeError("the backlog exceeds history_bytes")
        return (f"{sum_metric(metrics, metric_name) / 1e6:.0f} MB in "
                f"{time.monotonic() - start_time:.1f} s (CPU "
                f"{sum_metric(metrics, 'cpu_seconds_total'):.1f} s, nodes' CPU "
                f"{cluster.get_cpu_seconds() - start_cpu_seconds:.1f} s)")


def time_throughput(cluster: harness.LocalCluster, command: list[object], directory: Path) -> None:
    directory.mkdir()
    with run_archivers(cluster, directory / "start", 1) as fetch_metrics:
        wait_for_new_cut(fetch_metrics, time.time())
    print("backlog:", harness.format_summary(harness.run_benchmark(command)), flush=True)
    end_time = time.time()
    target_options = copy.copy(cluster.options)
    target_options.base_port += 20
    for count in (1, 4):
        log_directory = shutil.copytree(directory / "start", directory / "log")
        cluster.run_tandemkv("archive", "repartition", f"file://{log_directory}", count)
        figures = {
            "log": time_archivers(cluster, log_directory, count, end_time, "archive_log_bytes_total"),
            "bases": time_archivers(cluster, directory / "bases", count, 0,
                                    "archive_base_bytes_total")}
        for name, text in figures.items():
            url = f"file://{directory / name}"
            cut = cluster.run_tandemkv("archive", "status", url).split()[-1].strip("()")
            with harness.start_cluster(target_options) as target:
                source = ["--archive", url, "--at", cut]
                print(f"{count} x {name}: {text};",
                      time_parts(target, count, "restore", "--dry-run", *source), "as a dry run;",
                      time_parts(target, count, "restore", *source),
                      f"target's CPU {target.get_cpu_seconds():.1f} s", flush=True)
            shutil.rmtree(directory / name)
    shutil.rmtree(directory)


def main() -> int:
    stages = {"cost": time_cost, "throughput": time_throughput}
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("stage", choices=stages)
    harness.add_cluster_options(parser)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--archive-directory", default="/dev/shm",
                        help="stands for the disk of another machine")
    parser.set_defaults(shards=40)
    options, benchmark_arguments = parser.parse_known_args()
    os.sched_setaffinity(0, CORES[:-len(PROCESS_CORES)])
    for _ in range(options.rounds):
        with (tempfile.TemporaryDirectory(dir=options.archive_directory) as directory,
              harness.start_cluster(options) as cluster):
            command = [*cluster.get_benchmark_command(), "--workload",
                       harness.WORKLOAD_DIRECTORY / "peak_recipes.toml", *benchmark_arguments]
            stages[options.stage](cluster, command, Path(directory) / "archive")
    return 0


if __name__ == "__main__":
    harness.run_main(main)
