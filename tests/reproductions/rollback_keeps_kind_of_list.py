"""A rollback leaves a list of append_element where the backup has a numbered list.

Promise: docs/backup.md (a rollback returns the selected records to the backup's state).
Trigger: both lists have the same elements, numbered from 1, and the record exceeds one request.
Cause: ItemSummary (src/backup/record_comparison.cc) does not tell the two kinds apart, and the
rollback writes only the fields that differ.

Expected: after exit status 0, the export equals that of the backup.
--control gives the present list another element.
"""

import json

from known_support import IS_CONTROL, SmallCluster
from report_support import report_result

ITEMS = {f"item:{number}": "1" for number in range(5000)}

with SmallCluster(1, shard_count=1) as cluster:
    def import_record(**fields):
        records_path.write_text(json.dumps({"key": "player:1", "fields": ITEMS | fields}))
        cluster.require_command("import", records_path)

    def export_mail():
        return json.loads(cluster.require_command("export"))["fields"]["mail"]

    cluster.start_cluster()
    records_path, backup_path = cluster.directory / "records", cluster.directory / "backup"
    import_record(coins="100", mail={"list": ["a"]})
    cluster.require_command("backup", backup_path)
    expected_mail = export_mail()
    import_record(coins="0", mail={"capacity": 3, "list": ["b" if IS_CONTROL else "a"]})
    cluster.require_command("restore", backup_path, "--key=player:1")
    mail = export_mail()
    report_result(mail == expected_mail, f"mail={mail}, expected_mail={expected_mail}")
