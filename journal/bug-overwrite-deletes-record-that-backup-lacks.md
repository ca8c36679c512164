# `restore --overwrite` deletes a record whose key had only a deadline in the backup

Found by a model-labelled tester of the operator's tools.

**Symptom.** A record with a time to live lost its last field before the backup, so `export --backup` listed nothing. A new record with that key, written after the deadline, was deleted by `restore --overwrite`, which reported 1 restored record.

**Cause.** `RecordExporter::finish_record` (src/backup/record_exporter.cc:68) writes `DeleteRecord` and the deadline for a key without a field, and `RecordLoader` applies them unconditionally. By reading, the same holds for a record that had expired at the cut but was not yet removed.

**Test.** `tests/reproductions/overwrite_deletes_record_that_backup_lacks.py`.

Open.
