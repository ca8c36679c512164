# Open: five regressions of versioned loads, partial updates and paused scans

Found by a model-labelled tester of [those](killed-command-undoes-later-write.md) [three](partial-rollback-duplicates-item.md) [fixes](skipped-records-fail-backups.md). Release 0.4.0 passes each script. No fix was tried, since the code was frozen.

| Script | How it shows | Cause |
|---|---|---|
| `restore_with_many_jobs_fails.py` | A restore of 400,000 small records from 256 shards into one took 3.7 s with 8 jobs, 15 s with 64, and failed after 61 s with 256. 0.4.0 took 2.8 s with 256 | The jobs evict each other's versions from the leader's table |
| `import_aborts_unrelated_watch.py` | `EXEC` replies null after an import of 20,000 other records | The import evicts the watched version |
| `import_of_large_hot_record_fails.py` | With writers whose timeout is 100 ms, the import of 24 MiB fails after 60 s. So do `import` and `restore --key` of a small record at a round trip of 80 ms | A write passes the lease after half of its timeout |
| `rollback_keeps_kind_of_list.py` | With exit status 0, a list of `append_element` stays in place of a numbered list with the same elements | The comparison ignores the kind, and only different fields are written |
| `old_backup_command_fails_after_deletion.py` | With 40 MB of deleted records and 1 ms per read, the `backup` of 0.4.0 failed in 2 of 6 runs on a new node, and in 0 of 4 on an old one | Skipping is now paced, so it reaches the 5 s that the old command cannot continue after |
