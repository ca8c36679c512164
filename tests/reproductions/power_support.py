"""Additions to report_support.py: a cluster whose unsynced data can be discarded, as by a power
loss.

power_loss_shim.c records the calls. The model follows fsync(2):
- File pages and sizes are durable after a sync of the file, and directory entries after a sync of
the directory. Until then each may be kept or discarded. A rename is atomic, unless the script asks
for NEW_NAME_ONLY.
- A failed sync marks the file's dirty pages clean. Reads still return them, but no later sync
writes them unless they are modified again. Direct writes are not affected.
"""

import errno  # noqa: F401
import mmap
import random

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import collections
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
from report_support import (
    Client,
    FaultCluster,
    Request,
    fetch_health_status,
    try_request,
    wait_until,
)

PAGE_BYTES, SECTOR_BYTES = 4096, 512
POWER_OFF, KILL = -1, -2
NEW_NAME_ONLY = "new name only"
IS_CONTROL = "--control" in sys.argv


def read_journal(path):
    """Yields the words and the payload of each record."""
    with open(path, "rb") as file:
        while line := file.readline():
            payload_bytes, *words = line.decode().split()
            yield words, file.read(int(payload_bytes))


def discard_unsynced_data(root, journal_path, inode_directory, is_kept):
    """is_kept(kind, name) decides each unsynced change, where kind is page, sector, size, link,
    unlink or rename. For a rename it may return NEW_NAME_ONLY, as a file system without a journal
    can leave both names. Returns descriptions of the discarded changes."""
    old_pages, old_sizes, entry_changes = (
        collections.defaultdict(dict),
        {},
        collections.defaultdict(list),
    )
    for (kind, *words), payload in read_journal(journal_path):
        inode = int(words[0]) if words else None
        if kind == "modify":
            size, start, end, is_direct = map(int, words[1:])
            old_sizes.setdefault(inode, size)
            for offset in range(start, end, PAGE_BYTES):
                page = old_pages[inode].setdefault(
                    offset, [payload[offset - start:offset - start + PAGE_BYTES], ""]
                )
                page[1] = "direct" if is_direct else "dirty"
        elif kind == "durable_write":
            for offset in range(int(words[1]), int(words[2]), PAGE_BYTES):
                old_pages[inode].pop(offset, None)
        elif kind == "sync_failure":
            for page in old_pages[inode].values():
                page[1] = "clean" if page[1] == "dirty" else page[1]
        elif kind in ("sync", "sync_all"):
            for inode in [inode] if words else {*old_pages, *old_sizes, *entry_changes}:
                old_pages[inode] = {
                    offset: page for offset, page in old_pages[inode].items() if page[1] == "clean"
                }
                old_sizes.pop(inode, None)
                entry_changes.pop(inode, None)
        elif kind == "entry":
            entry_changes[inode].append(
                [
                    (words[index], int(words[index + 1]), int(words[index + 2]))
                    for index in range(1, len(words), 3)
                ]
            )
    paths = {path.lstat().st_ino: path for path in (root, *root.rglob("*"))}
    for inode, path in paths.items():
        if path.is_file() and not (inode_directory / str(inode)).exists():
            os.link(path, inode_directory / str(inode))
    discarded = []
    for inode in {*old_pages, *old_sizes}:
        if not (inode_directory / str(inode)).exists():
            continue
        name = paths[inode].name if inode in paths else "(deleted)"
        with open(inode_directory / str(inode), "r+b") as file:
            size = file.seek(0, os.SEEK_END)
            if old_sizes.get(inode, size) != size and not is_kept("size", name):
                discarded.append(f"size of {name}")
                size = old_sizes[inode]
            for offset, (contents, state) in old_pages[inode].items():
                if state == "clean" or not is_kept("page", name):
                    discarded.append(f"pages of {name}")
                    for start in range(0, PAGE_BYTES, SECTOR_BYTES):
                        if state == "clean" or not is_kept("sector", name):
                            os.pwrite(
                                file.fileno(),
                                contents[start:start + SECTOR_BYTES].ljust(SECTOR_BYTES, b"\0"),
                                offset + start,
                            )
            file.truncate(size)
    for directory_inode, changes in entry_changes.items():
        directory = paths.get(directory_inode)
        if directory is None or not directory.exists():
            continue
        entries = {name: old_inode for change in reversed(changes) for name, old_inode, _ in change}
        for change in changes:
            kind = "rename" if len(change) == 2 else "link" if change[0][2] else "unlink"
            if (decision := is_kept(kind, change[-1][0])) == NEW_NAME_ONLY:
                entries[change[1][0]] = change[1][2]
                discarded.append(f"unlink of {change[0][0]}")
            elif decision:
                entries.update((name, new_inode) for name, _, new_inode in change)
            else:
                discarded.append(f"{kind} of {change[-1][0]}")
        for name, inode in entries.items():
            path = directory / name
            if path.exists() and path.lstat().st_ino != inode:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            if inode and not path.exists():
                os.link(inode_directory / str(inode), path)
    journal_path.write_bytes(b"")
    for path in inode_directory.iterdir():
        path.unlink()
    return sorted(set(discarded))


class PowerCluster(FaultCluster):
    def __init__(self, node_count=1, shard_count=1, replica_count=None, **options):
        super().__init__(node_count, shard_count, **options)
        self.directory = self.directory.resolve()
        self.replica_count = replica_count or node_count
        self.disk_root = self.directory / "disk"
        self.journal_path, self.inode_directory = (
            self.directory / "journal",
            self.directory / "inodes",
        )

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-O1",
                "-o",
                self.directory / "power_loss_shim.so",
                Path(__file__).with_name("power_loss_shim.c"),
                "-ldl",
            ],
            check=True,
        )
        self.disk_root.mkdir()
        self.inode_directory.mkdir()
        self.journal_path.touch()
        with open(self.directory / "control", "w+b") as file:
            file.truncate(PAGE_BYTES)
            self.control = mmap.mmap(file.fileno(), PAGE_BYTES)
        self.write_config()
        return self

    def write_config(self):
        super().write_config()
        self.config.write_text(
            self.config.read_text().replace(
                f"replica_count = {min(len(self.founder_ids), 5)}",
                f"replica_count = {self.replica_count}",
            )
        )

    def get_data_directory(self, node_id):
        return self.disk_root / f"data-{node_id}"

    def make_environment(self, process_name):
        return {
            **os.environ,
            "LD_PRELOAD": str(self.directory / "power_loss_shim.so"),
            "POWER_ROOT": str(self.disk_root),
            "POWER_JOURNAL": str(self.journal_path),
            "POWER_CONTROL_FILE": str(self.directory / "control"),
            "POWER_INODE_DIRECTORY": str(self.inode_directory),
        }

    def set_disk_properties(
        self, refuses_direct_io=False, max_sync_delay_us=0, store_sync_delay_us=0
    ):
        struct.pack_into("q", self.control, 32 + 128 * 4, store_sync_delay_us)
        struct.pack_into("qq", self.control, 16, refuses_direct_io, max_sync_delay_us)

    def set_rule(
        self, action, call_filter="", path_filter="", skip_count=0, fault_count=1, index=0
    ):
        """action is an errno, POWER_OFF or KILL."""
        offset = 32 + 128 * index
        struct.pack_into("q", self.control, offset + 8, 0)
        struct.pack_into(
            "qqq52s52s",
            self.control,
            offset,
            skip_count,
            0,
            action,
            call_filter.encode(),
            path_filter.encode(),
        )
        struct.pack_into("q", self.control, offset + 8, fault_count)

    def get_remaining_fault_count(self, index=0):
        return struct.unpack_from("q", self.control, 32 + 128 * index + 8)[0]

    def clear_rules(self):
        for index in range(4):
            self.set_rule(0, fault_count=0, index=index)

    def is_power_off(self):
        return struct.unpack_from("q", self.control, 0)[0] != 0

    def list_calls(self):
        """Returns "CALL PATH" of each call since the last power loss, with the injected action if
        there is one."""
        return [
            " ".join(words[2:])
            + (f" -> {errno.errorcode.get(int(words[1]), words[1])}" if int(words[1]) else "")
            for words, _ in read_journal(self.journal_path)
            if words[0] == "call"
        ]

    def kill_between_calls(self):
        """Kills all nodes, none of them within a recorded call."""
        struct.pack_into("q", self.control, 0, 1)
        time.sleep(0.01)
        assert wait_until(
            lambda: struct.unpack_from("q", self.control, 8)[0] == 0, 10
        ), "a call does not end"
        self.stop_nodes(*self.nodes)
        struct.pack_into("qq", self.control, 0, 0, 0)

    def lose_power(self, is_kept=lambda kind, name: False):
        """Kills all nodes, discards unsynced data, and clears the runtime directories and the
        rules."""
        self.kill_between_calls()
        self.clear_rules()
        for path in self.runtime_root.iterdir():
            shutil.rmtree(path)
        return discard_unsynced_data(
            self.disk_root, self.journal_path, self.inode_directory, is_kept
        )

    def wait_for_startup(self, node_id, timeout_seconds=20):
        """Returns False if the node has exited, or has no /health page within timeout_seconds."""
        process = self.nodes[node_id]
        return (
            wait_until(
                lambda: process.poll() is not None
                or not isinstance(
                    getattr(status := fetch_health_status(node_id), "code", status), OSError
                ),
                timeout_seconds,
            )
            and process.poll() is None
        )

    def start_cluster(self):
        """Returns when the new cluster is healthy."""
        self.start_nodes(*self.founder_ids)
        assert wait_until(
            lambda: self.run_command("cluster", "create").returncode == 0, 20
        ), self.read_log(1)
        self.require_health()

    def read_last_log_line(self, node_id):
        return self.read_log(node_id).strip().splitlines()[-1].replace(str(self.directory), "")


def choose_randomly(generator=random):
    """Returns an is_kept function with a random probability for each kind of change."""
    probabilities = collections.defaultdict(lambda: generator.choice((0, 0.5, 0.5, 0.95, 1)))
    return lambda kind, name: generator.random() < probabilities[kind]


def spawn_release_node(cluster, node_id):
    """Starts the node with release 0.1.0 from RELEASE_DIRECTORY, without the shim."""
    with open(cluster.directory / f"log-{node_id}", "a") as log_file:
        process = cluster.nodes[node_id] = subprocess.Popen(
            [
                get_release_binary(),
                "server",
                "--config",
                cluster.config,
                "--node-id",
                str(node_id),
                "--data-directory",
                cluster.get_data_directory(node_id),
                "--runtime-directory",
                cluster.get_runtime_directory(node_id),
            ],
            stdout=log_file,
            stderr=log_file,
        )
    cluster.child_processes.append(process)


def get_release_binary():
    return Path(os.environ["RELEASE_DIRECTORY"]) / "build/bin/tandemkv"


def run_release_command(cluster, *arguments):
    return subprocess.run(
        [get_release_binary(), *arguments],
        capture_output=True,
        text=True,
        timeout=30,
        env={**os.environ, "TANDEMKV_CONFIG": str(cluster.config)},
    )


def create_release_data(cluster, record_count):
    """Leaves a stopped cluster of 0.1.0, with half of the records only in the WAL. Returns the
    values by key."""
    values = {
        f"player:{index}": os.urandom(random.choice((20, 20000))).hex()
        for index in range(record_count)
    }
    cluster.has_run_other_release = True
    for node_id in cluster.founder_ids:
        spawn_release_node(cluster, node_id)
    assert wait_until(lambda: run_release_command(cluster, "status", "--check").returncode == 0, 30)
    for index, (key, value) in enumerate(values.items()):
        result = run_release_command(cluster, "set", key, "save", value)
        assert result.returncode == 0, result.stderr
        time.sleep(3 if index == record_count // 2 else 0)
    cluster.stop_nodes(*cluster.founder_ids, signal_number=signal.SIGTERM)
    return values


def count_lost_records(cluster, values):
    with Client(cluster.config, default_timeout=5) as client, ThreadPoolExecutor(50) as pool:
        results = pool.map(
            lambda key: try_request(client, Request().get_field(key, "save")), values
        )
        return sum(result != value.encode() for result, value in zip(results, values.values()))
