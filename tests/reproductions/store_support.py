"""Shared harness of the record store checks: verified accounts (account_load.cc), and file and I/O
counters.
"""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from stress_support import BUILD_DIRECTORY, MEBIBYTE, PROJECT_DIRECTORY, Cluster, report_result

ACCOUNT_BYTES = 30_000
SMALL_NODE = {"memory_bytes": "512MiB"}


class Accounts:
    """Builds account_load.cc, and runs it against the accounts with indexes below account_count."""

    def __init__(self, cluster, account_count, **default_options):
        self.cluster, self.program = cluster, cluster.directory / "account_load"
        self.default_options = {
            "config": cluster.config,
            "state": cluster.directory / "account-state",
            "end": account_count,
            **default_options,
        }
        library_directory = BUILD_DIRECTORY / "lib"
        subprocess.run(
            [
                "g++",
                "-std=c++20",
                "-O2",
                f"-I{PROJECT_DIRECTORY}/include",
                Path(__file__).with_name("account_load.cc"),
                f"-L{library_directory}",
                "-ltandemkv++",
                f"-Wl,-rpath,{library_directory}",
                "-o",
                self.program,
            ],
            check=True,
        )

    def start_load(self, mode, **options):
        arguments = [
            f"{name}={value}" for name, value in {**self.default_options, **options}.items()
        ]
        return self.cluster.spawn_process(
            self.program, mode, *arguments, stdout=subprocess.PIPE, text=True
        )

    def finish_load(self, process):
        """Wait for process and return its summary. A wrong value ends the check as a failure."""
        summary = json.loads(process.communicate()[0])
        if summary["wrong_count"] > 0:
            report_result(False, f"accounts have wrong values: {summary}")
        if summary.pop("has_timed_out"):
            report_result(False, f"a request failed for longer than retry_seconds: {summary}")
        return summary

    def stop_load(self, process):
        process.terminate()
        return self.finish_load(process)

    def run_load(self, mode, **options):
        return self.finish_load(self.start_load(mode, **options))


def list_file_sizes(directory):
    """Return the allocated bytes of each file in directory, by name."""
    sizes = {}
    for entry in os.scandir(directory) if directory.exists() else []:
        try:
            sizes[entry.name] = entry.stat().st_blocks * 512
        except FileNotFoundError:
            pass
    return sizes


def get_store_bytes(cluster, node_id):
    return sum(list_file_sizes(cluster.get_data_directory(node_id) / "store").values())


def describe_files(cluster, node_id):
    data_directory = cluster.get_data_directory(node_id)
    sizes = list_file_sizes(data_directory / "store")
    description = {}
    for extension in ("table", "values"):
        matching_sizes = [size for name, size in sizes.items() if name.endswith(extension)]
        description |= {
            f"{extension}_count": len(matching_sizes),
            f"{extension}_mb": sum(matching_sizes) // 10**6,
        }
    return description | {
        "wal_mb": sum(list_file_sizes(data_directory / "wal").values()) // 10**6,
        "reserve_mb": list_file_sizes(data_directory).get("reserve", 0) // 10**6,
    }


def get_io_counters(cluster, node_id, thread_name=""):
    """Return the sums of /proc/PID/task/*/io over the threads whose names start with
    thread_name."""
    counters = {}
    for task_directory in Path(f"/proc/{cluster.node_processes[node_id].pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            if (task_directory / "comm").read_text().startswith(thread_name):
                for name, value in re.findall(r"(\w+): (\d+)", (task_directory / "io").read_text()):
                    counters[name] = counters.get(name, 0) + int(value)
    return counters


def evict_page_cache(cluster, node_id):
    """Drop the cached pages of the node's store files, and of no other file."""
    for path in (cluster.get_data_directory(node_id) / "store").glob("*.*"):
        try:
            with open(path, "rb", buffering=0) as store_file:
                os.posix_fadvise(store_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            pass


def run_checkpoint(cluster):
    cluster.run_command("scan", "absent", timeout_seconds=200).check_returncode()


def enter_mount_namespace():
    """Restart the script in a private mount namespace, in which it can mount tmpfs."""
    if sys.argv[-1] != "--in-namespace":
        if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
            raise RuntimeError("unshare cannot create a mount namespace")
        os.execvp(
            "unshare",
            [
                "unshare",
                "--map-root-user",
                "--mount",
                sys.executable,
                "-B",
                "-u",
                *sys.argv,
                "--in-namespace",
            ],
        )


class SmallDiskCluster(Cluster):
    """Each node has a tmpfs of disk_mebibytes. Needs enter_mount_namespace."""

    def __init__(self, disk_mebibytes, *arguments, **options):
        super().__init__(*arguments, **options)
        for node_id in self.node_ids:
            self.get_data_directory(node_id).mkdir()
            subprocess.run(
                [
                    "mount",
                    "-t",
                    "tmpfs",
                    "-o",
                    f"size={disk_mebibytes}m",
                    "none",
                    self.get_data_directory(node_id),
                ],
                check=True,
            )

    def get_free_mebibytes(self, node_id):
        """Count the reserve file as free, as `status` does."""
        data_directory = self.get_data_directory(node_id)
        return (
            shutil.disk_usage(data_directory).free + list_file_sizes(data_directory)["reserve"]
        ) // MEBIBYTE

    def ensure_free_third(self, node_id):
        """Enlarge the node's disk just enough for a third of it to be free. Return its size in MiB.

        The sizes of the WAL and of the spare files vary between runs."""
        data_directory = self.get_data_directory(node_id)
        disk_mebibytes = shutil.disk_usage(data_directory).total // MEBIBYTE
        while self.get_free_mebibytes(node_id) <= disk_mebibytes / 3:
            disk_mebibytes += 4
            subprocess.run(["mount", "--options-mode=ignore", "-o",
                            f"remount,size={disk_mebibytes}m", data_directory], check=True)
        return disk_mebibytes

    def __exit__(self, *_):
        for node_id in self.node_ids:
            subprocess.run(["umount", "--lazy", self.get_data_directory(node_id)])
        super().__exit__()
