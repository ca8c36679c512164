#!/usr/bin/env python3
"""The `backup` of release 0.2.0 reports success on an upgraded cluster, and saves wrong records.

Promise (docs/backup.md, CHANGELOG.md): a backup is the state of all shards, older backups still
restore, and the old command fails when it meets what it cannot handle.
Steps: on nodes of this build, write a set, a sorted set and a list with sequence numbers. Take a
backup with the program of 0.2.0, as a nightly job on a machine that was not upgraded does. Delete
the record, and run verify-backup and restore with this build.
Expected: one of the commands fails, or the record is restored.
Got: all succeed. Each collection is now a byte string that holds its header, and the record has
additional fields with the names and contents of internal cells.
PREVIOUS_RELEASE_DIRECTORY names a built checkout of 0.2.0.
--control: this build takes the backup.
"""

import os
import subprocess
import sys
from pathlib import Path

from report_support import PROJECT_DIRECTORY, FaultCluster, report_result

release_directory = (PROJECT_DIRECTORY if "--control" in sys.argv
                     else Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"]))

with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    cluster.require_command("execute", "add-member", "guild:1", "members", "ada",
                            "set-score", "guild:1", "scores", "ada", 5,
                            "push-back", "guild:1", "chat", "hello", 0)
    expected = cluster.require_command("export")
    backup_path = cluster.directory / "nightly.backup"
    backup = subprocess.run([release_directory / "build/bin/tandemkv", "backup", backup_path,
                             "--config", cluster.config], capture_output=True, text=True)
    if backup.returncode != 0:
        report_result(True, f"backup has failed: {backup.stderr.strip()}")
    cluster.require_command("delete-prefix", "guild:")
    cluster.require_command("verify-backup", backup_path)
    cluster.require_command("restore", backup_path)
    actual = cluster.require_command("export")
    report_result(actual == expected, f"{backup.stdout.strip()} Restored: {actual}")
