"""`restore --overwrite` deletes a record whose key had only a deadline in the backup.

Promise (docs/backup.md): `--overwrite` replaces the records that are in the backup and leaves
others alone. A record exists while it has a field (docs/data-model.md).
Steps: give a record a time to live, delete its last field, and take a backup, whose export lists no
record. After the deadline, write a new record with that key. Run `restore --overwrite`.
Expected: the new record stays.
Got: it is deleted.
--control deletes the first record with `delete-record`.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result

with MembershipCluster(1, shard_count=2) as cluster:
    cluster.start_cluster()
    backup_path = cluster.directory / "game.backup"
    cluster.require_command("execute", "set", "cart:1", "axe", 1, "set-expiry", "cart:1", 10000)
    deadline = time.monotonic() + 11
    cluster.require_command(*(["delete-record", "cart:1"] if IS_CONTROL
                              else ["delete", "cart:1", "axe"]))
    cluster.require_command("backup", backup_path)
    assert cluster.require_command("export", "--backup", backup_path) == ""
    time.sleep(max(0, deadline - time.monotonic()))
    cluster.require_command("set", "cart:1", "sword", 1)
    output = cluster.require_command("restore", "--overwrite", backup_path)
    record = cluster.require_command("get-record", "cart:1")
    report_result(record == "sword\t1", f"after {output!r}, cart:1 is {record!r}")
