"""`backup` and `restore` abort if they cannot write their progress to standard error.

Promise (docs/cli.md, exit statuses): a command exits with 0, or with 1 after a failure.
Steps: run `backup` and `restore --overwrite` with standard error on /dev/full, as for a job whose
log is on a full disk.
Expected: exit status 0 or 1. Got: SIGABRT, and no backup.
--control: standard error is /dev/null.
"""

import subprocess
import sys

from report_support import BINARY, FaultCluster, report_result

with FaultCluster(node_count=1, shard_count=4) as cluster:
    cluster.start_cluster()
    cluster.write_accounts(10)
    cluster.require_command("backup", cluster.directory / "first.backup")
    with open("/dev/null" if "--control" in sys.argv else "/dev/full", "w") as error_file:
        statuses = [
            subprocess.run(
                [BINARY, *arguments, "--config", cluster.config],
                stdout=subprocess.DEVNULL,
                stderr=error_file,
                timeout=60,
            ).returncode
            for arguments in (
                ["backup", cluster.directory / "second.backup"],
                ["restore", "--overwrite", cluster.directory / "first.backup"],
            )
        ]
    report_result(
        all(status in (0, 1) for status in statuses),
        f"exit statuses of backup and restore: {statuses}",
    )
