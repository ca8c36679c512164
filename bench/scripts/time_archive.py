#!/usr/bin/env python3
"""Times the archive of the main job. Other arguments go to the benchmark.

cost: the nodes' CPU time and the players' latency, alternately without and with an archiver.
throughput: a backlog of the log, the bases, an export and a restore, in one and in four processes.
standby: its lag and its promotion, with 80 ms between the primary and the bucket. It needs `minio`.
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
MetricsFetcher = Callable[[], list[Metrics]]


def start_part(cluster: harness.LocalCluster, index: int, count: int, arguments: Sequence[object],
               first_core: int = 0) -> subprocess.Popen[bytes]:
    with harness.restrict_cores([PROCESS_CORES[first_core + index]]):
        return subprocess.Popen(
            [cluster.options.bin_directory / "tandemkv", *map(str, arguments), "--config",
             cluster.get_config_path(), f"--part={index + 1}/{count}"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


@contextlib.contextmanager
def run_services(cluster: harness.LocalCluster, arguments: Sequence[object], count: int = 1,
                 first_core: int = 0) -> Iterator[MetricsFetcher]:
    """Yields a function that returns the metrics of each."""
    addresses = [f"127.0.0.1:{cluster.options.base_port + 70 + index}" for index in range(count)]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def fetch_metrics(address: str) -> Metrics:
        while all(process.poll() is None for process in processes):
            with contextlib.suppress(OSError), opener.open(f"http://{address}/metrics") as page:
                samples = (line.split() for line in page.read().decode().splitlines())
                return {words[0].removeprefix("tandemkv_"): float(words[-1])
                        for words in samples if words[0] != "#"}
            time.sleep(0.01)
        raise RuntimeError(f"tandemkv {arguments} has exited")

    processes = [start_part(cluster, index, count, [*arguments, f"--metrics-address={address}"],
                            first_core) for index, address in enumerate(addresses)]
    try:
        yield lambda: list(map(fetch_metrics, addresses))
    finally:
        for process in processes:
            process.kill()
            process.wait()


def run_archivers(cluster: harness.LocalCluster, directory: Path,
                  count: int) -> contextlib.AbstractContextManager[MetricsFetcher]:
    directory.mkdir(exist_ok=True)
    return run_services(cluster, ["archive", "run", f"file://{directory}"], count)


def wait_for_new_cut(fetch_metrics: MetricsFetcher, min_time: float) -> list[Metrics]:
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
    """Until 99% of the bytes are copied, and until the first cut after min_time."""
    start_time, start_cpu_seconds = time.monotonic(), cluster.get_cpu_seconds()
    progress: list[tuple[float, float]] = []
    with run_archivers(cluster, directory, count) as fetch_metrics:
        def record_progress() -> list[Metrics]:
            metrics = fetch_metrics()
            progress.append((time.monotonic() - start_time, sum_metric(metrics, metric_name)))
            return metrics

        metrics = wait_for_new_cut(record_progress, min_time)
        if sum_metric(metrics, "archive_gaps_total") > 0:
            raise RuntimeError("the backlog exceeds history_bytes")
        cut_seconds, total_bytes = progress[-1]
        copy_seconds = min(seconds for seconds, byte_count in progress
                           if byte_count >= 0.99 * total_bytes)
        return (f"{total_bytes / 1e6:.0f} MB in {copy_seconds:.1f} s, cut after"
                f" {cut_seconds:.1f} s (CPU {sum_metric(metrics, 'cpu_seconds_total'):.1f} s,"
                f" nodes' CPU {cluster.get_cpu_seconds() - start_cpu_seconds:.1f} s)")


def time_throughput(cluster: harness.LocalCluster, command: list[object], directory: Path) -> None:
    directory.mkdir()
    with run_archivers(cluster, directory / "start", 1) as fetch_metrics:
        wait_for_new_cut(fetch_metrics, time.time())
    print("backlog:", harness.format_summary(harness.run_benchmark(command)), flush=True)
    end_time = time.time()
    # This completes the load's checkpoints, for which the first bases would otherwise wait.
    cluster.run_tandemkv("shard", "compare", "--config", cluster.get_config_path())
    target_options = copy.copy(cluster.options)
    target_options.base_port += 25
    for count in (1, 4):
        log_directory = shutil.copytree(directory / "start", directory / "log")
        cluster.run_tandemkv("archive", "repartition", f"file://{log_directory}", count)
        figures = {
            "log": time_archivers(cluster, log_directory, count, end_time,
                                  "archive_log_bytes_total"),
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


@contextlib.contextmanager
def run_distant_bucket(options: argparse.Namespace, directory: Path) -> Iterator[list[str]]:
    """Yields its endpoints from the primary's region and from its own."""
    port = options.base_port + 60
    (directory / "bucket").mkdir(parents=True)
    os.environ.update(AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="timing", AWS_SESSION_TOKEN="",
                      AWS_SECRET_ACCESS_KEY="timing-secret", MINIO_ROOT_USER="timing",
                      MINIO_ROOT_PASSWORD="timing-secret", MINIO_UPDATE="off", MINIO_BROWSER="off",
                      no_proxy="*")
    with contextlib.ExitStack() as stack:
        for command in (["minio", "server", "--quiet", f"--certs-dir={directory}/.certificates",
                         f"--address=127.0.0.1:{port + 1}", str(directory)],
                        [f"{options.bin_directory}/tandemkv-relay", "--round-trip-us=80000",
                         "--target-offset=1", f"--ports={port}"]):
            with harness.restrict_cores(PROCESS_CORES[2:]):
                process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            stack.callback(process.kill)
        time.sleep(3)
        yield [f"http://127.0.0.1:{port + offset}" for offset in (0, 1)]


def time_standby(cluster: harness.LocalCluster, command: list[object], directory: Path) -> None:
    url, standby_options = "s3://bucket/game", copy.copy(cluster.options)
    standby_options.base_port += 25
    command = [*command, "--run-id=timing"]
    with (run_distant_bucket(cluster.options, directory) as endpoints,
          harness.start_cluster(standby_options) as standby, contextlib.ExitStack() as stack):
        os.environ["AWS_ENDPOINT_URL"] = endpoints[0]
        with run_services(cluster, ["archive", "run", url]) as fetch_archiver_metrics:
            wait_for_new_cut(fetch_archiver_metrics, 0)
            os.environ["AWS_ENDPOINT_URL"] = endpoints[1]
            fetch_metrics = stack.enter_context(
                run_services(standby, ["standby", "follow", url], first_core=1))
            samples: list[Metrics] = []

            def sample_and_kill() -> None:
                end_time = time.monotonic() + cluster.options.kill_after
                while time.monotonic() < end_time:
                    samples.append(fetch_archiver_metrics()[0] | fetch_metrics()[0])
                    time.sleep(0.1)
                for node_id in range(1, cluster.options.nodes + 1):
                    cluster.kill_node(node_id)
                raise InterruptedError

            with contextlib.suppress(InterruptedError):
                harness.run_benchmark(command, {"": sample_and_kill})
        start_time = time.monotonic()
        standby.run_tandemkv("standby", "promote", url, "--primary-is-down",
                             "--config", standby.get_config_path())
        standby.run_tandemkv("set", "probe", "field", "1", "--config", standby.get_config_path())
        seconds = time.monotonic() - start_time
        audit = harness.run_benchmark([*standby.get_benchmark_command(), *command[3:],
                                       "--stages=audit", "--invariants-only"])
    for name in ("archive_recovery_point_seconds", "standby_lag_seconds"):
        values = sorted(sample[name] for sample in samples)
        print(f"{name} p50/max {values[len(values) // 2]:.1f}/{values[-1]:.1f};", end=" ")
    print(f"serves after {seconds:.1f} s; audit_scope={audit['audit_scope']}", flush=True)


def main() -> int:
    stages = {"cost": time_cost, "throughput": time_throughput, "standby": time_standby}
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("stage", choices=stages)
    harness.add_cluster_options(parser)
    parser.add_argument("--workload", default=harness.WORKLOAD_DIRECTORY / "peak_recipes.toml")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--kill-after", type=float, default=20, metavar="SECONDS",
                        help="of the measured window, in the stage standby")
    parser.add_argument("--archive-directory", default="/dev/shm",
                        help="stands for the disk of another machine")
    parser.set_defaults(shards=40)
    options, benchmark_arguments = parser.parse_known_args()
    os.sched_setaffinity(0, CORES[:-len(PROCESS_CORES)])
    for _ in range(options.rounds):
        with (tempfile.TemporaryDirectory(dir=options.archive_directory) as directory,
              harness.start_cluster(options) as cluster):
            command = [*cluster.get_benchmark_command(), "--workload", options.workload,
                       *benchmark_arguments]
            stages[options.stage](cluster, command, Path(directory) / "archive")
    return 0


if __name__ == "__main__":
    harness.run_main(main)
