# `delete-prefix` leaves the deadline of a record without fields

Found by a model's review of version 0.3.0.

**Symptom.** A record with a deadline loses its last field. After `delete-prefix`, or a rollback to a backup that lacks the record, the key still has the deadline, which expires whatever is written there next.

**Cause.** Both commands delete the keys that a scan lists, and a scan lists only records with a field.

**Fix.** Their scans use a mode in which the leader also reads each candidate's deadline. `restore --key` reads it itself.

**Cost.** One more operation per tested candidate. A leader of 0.3.0 ignores the mode.

**Test.** `test_deletion_removes_the_deadline_of_a_record_without_fields` in `tests/backup/test_transfers.py`.
