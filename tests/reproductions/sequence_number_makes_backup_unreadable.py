#!/usr/bin/env python3
"""One list at the highest sequence number makes the backup of the whole cluster unreadable.

Promise (docs/backup.md): a backup that `backup` reports as saved can be verified and restored, and
`import` accepts what `export` has written.
Steps: write a player, call set_next_sequence_number with its highest accepted value, 2^62, on
another record, push two elements and pop the first. Run backup and export, delete the player, and
run verify-backup, restore --overwrite and import.
Expected: the cluster refuses one of the list operations, or all commands succeed.
Got: backup and export succeed. verify-backup, restore and import refuse their whole files, because
they contain the number 2^62 + 1. The same happens after push_front at -2^62.
--control: the sequence number is 2^61.
"""

import sys

from report_support import Client, FaultCluster, Request, report_result, try_request

sequence_number = 2**61 if "--control" in sys.argv else 2**62

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    cluster.require_command("set", "player:1", "coins", 100)
    with Client(cluster.config, default_timeout=10) as client:
        try_request(client, Request().set_next_sequence_number("mail:2", "inbox", sequence_number))
        for element in ("first", "second"):
            try_request(client, Request().push_back("mail:2", "inbox", element))
    cluster.run_command("pop-range", "mail:2", "inbox", "limit=1")
    backup_path, export_path = cluster.directory / "game.backup", cluster.directory / "game.jsonl"
    cluster.require_command("backup", backup_path)
    cluster.require_command("export", export_path)
    cluster.require_command("delete-prefix", "player:")
    results = [cluster.run_command(*arguments) for arguments in (
        ("verify-backup", backup_path), ("restore", "--overwrite", backup_path),
        ("import", export_path))]
    errors = [result.stderr.strip() for result in results if result.returncode != 0]
    coins = cluster.run_command("get", "player:1", "coins").stdout.strip()
    report_result(not errors and coins == "100", f"coins={coins!r}; errors={errors}")
