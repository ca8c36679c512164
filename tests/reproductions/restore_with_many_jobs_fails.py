"""`restore --jobs 256` into an empty cluster without clients fails with a conflict.

Promise: docs/backup.md (the target of a restore may have any number of nodes and shards).
Trigger: a backup of 256 shards is restored into a cluster of 1 shard, with a job for each shard.
Cause: each job reads the versions of 170 records, and its next request requires them
(src/backup/record_loader.cc). A leader forgets a version after requests for 7,168 to 14,336 other
records (src/data/record_versions.h), so the jobs fail each other's conditions.

Expected: the restore succeeds.
--control uses the default of 8 jobs.
"""

import json

from known_support import IS_CONTROL, SmallCluster
from report_support import report_result

RECORD_COUNT = 400_000

with (SmallCluster(1, shard_count=256, memory_bytes="2GiB") as source,
      SmallCluster(1, shard_count=1) as target):
    source.start_cluster()
    records_path, backup_path = source.directory / "records", source.directory / "backup"
    records_path.write_text("\n".join(json.dumps({"key": f"player:{number}", "fields": {"a": "1"}})
                                      for number in range(RECORD_COUNT)))
    source.require_command("import", records_path)
    source.require_command("backup", backup_path)
    source.stop_nodes(1)
    target.start_cluster()
    result = target.run_command("restore", backup_path, f"--jobs={8 if IS_CONTROL else 256}",
                                timeout_seconds=300)
    assert result.returncode == 0 or "during every attempt" in result.stderr, result.stderr
    report_result(result.returncode == 0,
                  f"exit_status={result.returncode}: {result.stderr.splitlines()[-1:]}")
