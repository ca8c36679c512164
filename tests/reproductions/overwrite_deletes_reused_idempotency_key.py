#!/usr/bin/env python3
"""`restore --overwrite` deletes a live idempotency key if the backup has an earlier use of it.

Promise (docs/guarantees.md): of all requests with one idempotency key, at most one takes effect
within its time to live. docs/backup.md: after `--overwrite`, the repeat of a request that is newer
than the backup does not run, and gets `Indeterminate`.
Steps: use the key "daily-reward" with a time to live of 4 s, and take a backup. After the key has
expired, use it again, with the default of a day, for an increment of a record that the backup
lacks. Run `restore --overwrite`, which leaves that record alone, and repeat the increment.
Expected: the record has one increment.
Got: it has two. The restore has replaced the live key by the expired one of the backup.

--control: the request before the backup has another key.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result

TIME_TO_LIVE_MS = 4000

with MembershipCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    path = cluster.directory / "game.backup"
    cluster.require_command("increment", "rewards:monday", "coins", 100, "--idempotency-key",
                            "other" if IS_CONTROL else "daily-reward", "--idempotency-ttl-ms",
                            TIME_TO_LIVE_MS)
    cluster.require_command("backup", path)
    assert cluster.require_command("export", "--backup", path, "--prefix", "idempotency:v2:"), \
        "the key has expired before the backup"
    time.sleep(TIME_TO_LIVE_MS / 1000 + 1)
    increment = ("increment", "rewards:tuesday", "coins", 100, "--idempotency-key", "daily-reward")
    for _ in range(2):
        assert cluster.require_command(*increment) == "100"
    cluster.require_command("restore", "--overwrite", path)
    repeat = cluster.run_command(*increment)
    coins = cluster.require_command("get", "rewards:tuesday", "coins")
    report_result(coins == "100",
                  f"coins={coins}; the repeat printed {(repeat.stdout + repeat.stderr).strip()}")
