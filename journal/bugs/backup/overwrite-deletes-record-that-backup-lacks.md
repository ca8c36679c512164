# `restore --overwrite` deletes a record whose key had only a deadline in the backup

Found by a model-labelled tester of the operator's tools.

**Symptom.** A record with a time to live lost its last field before the backup, so `export --backup` listed nothing. A new record with that key, written after the deadline, was deleted by `restore --overwrite`, which reported 1 restored record.

**Cause.** `RecordExporter::finish_record` writes `DeleteRecord` and the deadline for a key without a field, and `RecordLoader` applies them unconditionally. By reading, the same holds for a record that had expired at the cut but was not yet removed.

**Fix.** A full restore loads both kinds of record only if the key has no field, so existing backups gain too. A rollback of that key still deletes it. The deadline of a record that takes several requests comes too late for that condition, which the first attempt left open. `--overwrite` therefore lists such records in a pass of its own, and omits those for which the cluster has a complete record.

**Rejected.** Omitting expired records, which would lose live ones if the time of the cut were wrong.

**Cost.** The command decodes each record once more, and with `--overwrite` reads the backup once more.

**Tests.** `test_overwrite_keeps_a_record_of_which_the_backup_has_only_a_deadline` and `BackupTest.LoaderReplacesNoRecordByOneThatHadExpiredAtTheCut`, `BackupTest.OverwriteKeepsARecordWhoseLargePredecessorHadExpiredAtTheCut`, and `tests/reproductions/overwrite_deletes_record_that_backup_lacks.py`.
