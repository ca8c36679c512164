"""An import cannot replace a large record that clients with a short timeout write often.

Promise: docs/backup.md (`import` creates or replaces each record).
Trigger: 16 threads with a timeout of 100 ms increment a field, and the imported record has 24 MiB.
Cause: the import requires the version that it has read (src/backup/record_loader.cc). A write
passes its lease after half of that write's timeout (G4), and the transfer takes longer.

Expected: the import succeeds.
--control gives the writers a timeout of 10 s.
"""

import json

from known_support import IS_CONTROL, SmallCluster
from public_support import SessionLoad
from report_support import Client, Request, report_result, wait_until


def increment_bids(session, *_):
    session.execute_request(Request().increment_field("auction", "bids", 1))


with SmallCluster(3, shard_count=1) as cluster:
    cluster.start_cluster()
    records_path = cluster.directory / "records"
    records_path.write_text(
        json.dumps({"key": "auction", "fields": dict.fromkeys("abcdef", "x" * (4 << 20))}))
    with (Client(cluster.config, default_timeout=10 if IS_CONTROL else 0.1) as client,
          SessionLoad(client, 16, increment_bids) as load):
        assert wait_until(lambda: load.success_count > 100, 30), load.errors[:3]
        result = cluster.run_command("import", records_path, timeout_seconds=200)
    assert result.returncode == 0 or "during every attempt" in result.stderr, result.stderr
    report_result(result.returncode == 0, f"exit_status={result.returncode}: {result.stderr}")
