"""After a mass deletion, the `backup` of 0.4.0 fails on upgraded nodes, but not on its own.

Promise: docs/upgrade.md (the commands of scheduled jobs work until they are upgraded).
Trigger: `delete-prefix` removes 40 MB of adjacent records, on a disk that takes 1 ms per read.
Cause: a node now skips records at the pace of a backup, which is a quarter of the disk's time.
After 5 s it asks for a repeat of the call (src/node/admin/snapshot_service.cc), which the command
of 0.4.0 takes for a defect.

Expected: the backup succeeds.
--control leaves the node on 0.4.0.
PREVIOUS_RELEASE_DIRECTORY names a built checkout of release 0.4.0.
"""

import json
import os
import time
from pathlib import Path

import report_support
from known_support import IS_CONTROL, SmallCluster
from report_support import report_result

OLD_BINARY = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"], "build/bin/tandemkv")

with SmallCluster(1, shard_count=1, history_bytes=0) as cluster:
    if IS_CONTROL:
        report_support.BINARY = OLD_BINARY
    cluster.start_cluster()
    report_support.BINARY = OLD_BINARY
    records_path = cluster.directory / "records"
    records_path.write_text("\n".join(
        json.dumps({"key": key, "fields": {"save": os.urandom(500).hex()}})
        for key in ["player:1", *(f"season:1:{number}" for number in range(40_000))]))
    cluster.require_command("import", records_path)
    cluster.require_command("export", "--prefix=player:")  # Its marker writes the store.
    time.sleep(2)
    cluster.require_command("delete-prefix", "season:1:")
    cluster.set_faults(1, read_delay_us=1000)
    start_time = time.monotonic()
    result = cluster.run_command("backup", cluster.directory / "backup")
    report_result(result.returncode == 0, f"exit_status={result.returncode} after "
                  f"{time.monotonic() - start_time:.1f} s: {result.stderr.splitlines()[-1:]}")
