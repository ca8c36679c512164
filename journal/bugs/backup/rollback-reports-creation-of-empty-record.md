# A rollback reported the creation of a record that has only a deadline

Found by a model-labelled tester: `rollback_reports_creation_of_empty_record.py`.

**How it showed.** With a backup of 0.4.0, every rollback and dry run printed `create "cart"`, and none created it.

**Cause.** Since X10 a record without a field has no deadline, but the comparison kept the saved one.

**Fix.** It drops that deadline too. It has no cost.

**Test.** `test_rollback_reports_no_creation_of_a_record_with_only_a_deadline` in `tests/backup/test_transfers.py`.
