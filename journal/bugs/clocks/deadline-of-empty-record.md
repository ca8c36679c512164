# The deadline of an empty record deleted a later write

**Found by** a model-labelled tester, with `deadline_of_empty_record_deletes_later_write.py`. The manual admitted it.

**Symptom.** After the deletion of a record's last field, `require_no_record` passed, and the old deadline deleted the new record.

**Fix (X10).** After a request's last operation, the evaluator deletes the deadline of each record that has lost a field and has no other. All deletions of a field share one function, and transactions, restores and imports use the same evaluator.
A stored deadline of an empty record is hidden from reads, and deleted by the record's next mutation, also by the prepare of an addition. Backups omit it. Followers apply effects, so this needs no cluster version; a leader of 0.4.0 still has the bug.

[An earlier entry](../gateway/hidden-deadline.md) feared the order of a replay. But no write to a record with a deadline is fast or replayed (X5), and one that sets the deadline itself conflicts with all others.

Any deletion of a field can now change the deadline, so for locks a read of the deadline reads all fields. Otherwise it would return the old deadline after the transaction had been acknowledged.
A replayed prepare does not get this wider lock, which would exclude a complete write that the witnesses accepted beside it.

**Cost.** On a record with a deadline, a write that deletes a field or names an absent one searches for the first field, as `set_expiry` does. A read of a deadline waits for the locks of the record's writers. Both caused bugs: [slow searches](search-passes-deleted-fields.md), and [serialized additions](../transactions/deadline-read-serializes-additions.md).

**Tests.** `EmptyRecordTest.*` and `EmptyRecordScenario.*`. Two tests of backups required the old deadline: one now requires its absence, and the other is gone, since no request creates its state.
