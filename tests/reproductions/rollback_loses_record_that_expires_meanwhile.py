"""A rollback exits with 0, but loses the fields of records that expire while it runs.

Promise: docs/backup.md (a rollback returns the selected records to the backup's state).
Trigger: after the backup, a faulty script gives the records deadlines and changes their coins. The
deadlines pass one after another during `restore --prefix`. The whole records exceed one request, so
the rollback writes only the fields that differed in its comparison.

Expected: after exit status 0, the records equal those of the backup. A refusal changes none.
--control gives deadlines that pass a day later.
"""

import json
import time

from known_support import IS_CONTROL, SmallCluster, require_reply
from report_support import DAY_SECONDS, Client, Request, report_result

KEYS = [f"player:{number}" for number in range(600)]
FIELDS = {"coins": "100", **{f"item:{number}": "1" for number in range(9)}}
EXPIRY_INTERVAL_SECONDS = 0.005

with SmallCluster(1, shard_count=2) as cluster:
    cluster.start_cluster()
    records_path, backup_path = cluster.directory / "records", cluster.directory / "backup"
    records_path.write_text("\n".join(json.dumps({"key": key, "fields": FIELDS}) for key in KEYS))
    cluster.require_command("import", records_path)
    cluster.require_command("backup", backup_path)
    request = Request()
    for index, key in enumerate(KEYS):
        request.set_field(key, "coins", "0")
        request.set_expiry(key, 1 + index * EXPIRY_INTERVAL_SECONDS + IS_CONTROL * DAY_SECONDS)
    with Client(cluster.config) as client:
        require_reply(client, request)
    time.sleep(1)
    result = cluster.run_command("restore", backup_path, "--prefix=player:")
    print(result.stdout.splitlines()[-1], result.stderr)
    is_refused = not IS_CONTROL and "no record was changed" in result.stderr
    assert result.returncode == (1 if is_refused else 0)
    records = {record["key"]: record["fields"]
               for record in map(json.loads, cluster.require_command("export").splitlines())}
    expected_records = [None, {**FIELDS, "coins": "0"}] if is_refused else [FIELDS]
    wrong_keys = [key for key in KEYS if records.get(key) not in expected_records]
    report_result(not wrong_keys, f"wrong_record_count={len(wrong_keys)}, such as "
                  f"{[(key, records.get(key)) for key in wrong_keys[:2]]}")
