# `scan` and `export` listed expired records while the clocks disagreed

**Found by** a model-labelled tester of release 0.2.0, for `scan`. `export` had the same code.

**Symptom.** With one of three nodes down and another's clock an hour off, `scan` printed a key that had expired, while `get` failed with `unavailable`.

**Cause.** The command compared deadlines with the time of its markers, which is only the lower bound of the cluster time if the bounds are imprecise.

**Fix.** `scan` now uses [key scans](../../operations/key-scans.md), which follow X3 and X7 as any read does. The markers say whether their time is precise, and otherwise `export` fails at the first record with a later deadline.
A backup still succeeds, since it stores the deadlines.

**Two more of the kind.** A tester of 0.3.0 found that `export --backup` of such a backup listed the records (`tests/reproductions/export_of_backup_lists_expired_record.py`), since the file did not say that its time was imprecise. It now does, and the export fails alike.
A review of the other readers found that `restore --key` described a saved record as expired or not by the clock of the command's machine. It now previews the deadline at the record's leader. A restore itself leaves deadlines to the cluster.

**Cost.** One more member in the reply to `append_markers`. A backup with an imprecise time has format 4, which 0.3.0 cannot read; all others keep format 3. A rollback makes one more read per saved deadline, which needs agreeing clocks.

**Test.** `test_export_lists_no_expired_record_while_two_clocks_disagree` and `test_rollback_does_not_depend_on_clock_of_client`.
