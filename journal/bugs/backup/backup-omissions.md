# `backup` replaced another file, and omitted acknowledged state

Found by a model-labelled tester and review.

| Symptom | Cause | Fix |
|---|---|---|
| Two backups to one name both succeeded, and the older one remained. A dangling symbolic link was replaced too | The name was checked before the sync, and a failed `linkat` fell back to `rename` | That failure is final, and the check follows no link |
| A write to a key under `tandemkv:gateway:v1:` was acknowledged, but no backup had it | The prefix was documented as reserved, and not enforced | Clients refuse writes to every key that backups omit. Nodes cannot, since a gateway of 0.2.0 writes them during an upgrade |
| The deadline of a record without fields was lost | The exporter skipped such a record, since only one with a field accepts a deadline | The backup sets a field, the deadline, and deletes the field |

**Cost.** None. An export has no line for a record without fields.

**Tests.** `BackupFileTest.ReplacesNoFileThatAppearsDuringTheSync`, and in `tests/backup/test_transfers.py`: `test_backup_replaces_no_symbolic_link`,
`test_key_that_backups_omit_cannot_be_written` and `test_backup_keeps_the_deadline_of_a_record_without_fields`.
