#!/usr/bin/env python3
"""`restore --key --dry-run` finds no difference, and the rollback then rewinds a list's numbers.

Promise (docs/backup.md): the command "prints each difference, and with --dry-run stops there".
Steps: push a message to a mailbox, pop it, and take a backup. Push and pop three more. Run
`restore --key` with --dry-run and then without, and export the record before and after.
Expected: the dry run lists the record if the rollback changes it.
Got: "of which 0 differ". The rollback lowers next_sequence_number from 5 to 2, so a reader that has
seen number 4 misses the next three messages.
--control: the last message stays in the list.
"""

import sys

from report_support import FaultCluster, report_result

with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    backup_path = cluster.directory / "game.backup"
    for index in range(4):
        cluster.require_command("push-back", "mail:1", "inbox", f"message {index}", 0)
        if index < 3 or "--control" not in sys.argv:
            cluster.require_command("pop-range", "mail:1", "inbox", "all")
        if index == 0:
            cluster.require_command("backup", backup_path)
    old_record = cluster.require_command("export")
    description = cluster.require_command("restore", backup_path, "--key", "mail:1", "--dry-run")
    cluster.require_command("restore", backup_path, "--key", "mail:1")
    new_record = cluster.require_command("export")
    report_result(old_record == new_record or 'replace "mail:1"' in description,
                  f"{description} Before: {old_record} After: {new_record}")
