#!/usr/bin/env python3
"""A backup fails after two separate pauses of 5 s, with a healthy cluster between them.

Promise (docs/backup.md): "If a node fails, or its read takes 5 s, the command continues from
another replica", and it fails only if no two replicas agree.
Steps: start `backup -` on three nodes, and read its output at 4 MiB/s. Pause node 1 for 5 s, wait
until the cluster is healthy and 3 s more, and pause node 2 for 5 s.
Expected: the backup succeeds. No node restarts, and at least two replicas answer at any time.
Got: "cannot verify shard N, which needs 2 readable replicas that agree". The command never asks a
node again after one timeout, so a long backup fails once enough nodes have each stalled once.
--control: both pauses are of node 1.
"""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import FaultCluster, report_result

PAUSE_SECONDS = 5
has_output, has_pauses_ended = threading.Event(), threading.Event()


def copy_slowly(source, path):
    with open(path, "wb") as file:
        while chunk := source.read(2**20):
            file.write(chunk)
            has_output.set()
            has_pauses_ended.wait(0.25)


with FaultCluster(node_count=3, shard_count=12) as cluster, ThreadPoolExecutor(1) as pool:
    cluster.start_cluster()
    cluster.write_accounts(5000)
    backup_path = cluster.directory / "game.backup"
    backup = cluster.spawn_process("backup", "backup", "-", output=subprocess.PIPE)
    copy = pool.submit(copy_slowly, backup.stdout, backup_path)
    assert has_output.wait(60), cluster.read_log("backup")
    time.sleep(8)
    for node_id in (1, 1 if "--control" in sys.argv else 2):
        cluster.require_health()
        time.sleep(3)
        assert backup.poll() is None, cluster.read_log("backup")
        cluster.pause_nodes(node_id, duration_seconds=PAUSE_SECONDS)
    has_pauses_ended.set()
    copy.result()
    is_saved = backup.wait() == 0
    report_result(is_saved and cluster.run_command("verify-backup", backup_path).returncode == 0,
                  cluster.read_log("backup").splitlines()[-1])
