"""Players overwrite 20% of the data while a backup runs, on disks that are a third free.

At the peak rate that takes 2 hours, as does a backup of 3 TB at 420 MB/s. SIGSTOP slows this backup
to last as long as the players. It may fail, but no write may be refused because of the files that
it keeps. Mounts tmpfs in a private mount namespace.
"""
import re
import signal
import subprocess
import time
from pathlib import Path

from store_support import (
    ACCOUNT_BYTES,
    SMALL_NODE,
    Accounts,
    SmallDiskCluster,
    enter_mount_namespace,
)
from stress_support import BINARY, MEBIBYTE, report_result, wait_until

DISK_MEBIBYTES, ACCOUNT_COUNT, LOGIN_BYTES = 1024, 15_000, 40_000

enter_mount_namespace()
with SmallDiskCluster(DISK_MEBIBYTES, 3, 4, SMALL_NODE) as cluster:
    accounts = Accounts(cluster, ACCOUNT_COUNT, all_strong=1, retry_seconds=15)
    accounts.run_load("load", concurrency=4)
    login_count = int(0.2 * ACCOUNT_COUNT * ACCOUNT_BYTES / LOGIN_BYTES)
    control = accounts.run_load("play", count=2 * login_count, rate=10_000)
    free_mebibytes = min(map(cluster.get_free_mebibytes, cluster.node_ids))
    assert "overloaded" not in control["errors"] and free_mebibytes > DISK_MEBIBYTES / 3, (
        control,
        free_mebibytes,
    )
    backup = cluster.spawn_process(
        BINARY,
        "backup",
        cluster.directory / "game.backup",
        "--config",
        cluster.config,
        stderr=subprocess.DEVNULL,
    )
    io_path = Path(f"/proc/{backup.pid}/io")
    assert wait_until(
        lambda: int(re.search(r"wchar: (\d+)", io_path.read_text())[1]) > 10 * MEBIBYTE, 60, 0.002
    )
    players = accounts.start_load("play", count=login_count, rate=10_000, seconds=100)
    while players.poll() is None:
        backup.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        backup.send_signal(signal.SIGCONT)
        time.sleep(0.002)
    summary = accounts.finish_load(players)
    final_free_mebibytes = min(map(cluster.get_free_mebibytes, cluster.node_ids))
    assert backup.poll() != 0, "the backup completed before the players"
refusal_count = summary["errors"].get("overloaded", 0)
report_result(
    refusal_count == 0,
    (
        f"refusal_count={refusal_count}; {free_mebibytes} of {DISK_MEBIBYTES} MiB were free "
        f"before the backup, and {final_free_mebibytes} at the end"
    ),
)
