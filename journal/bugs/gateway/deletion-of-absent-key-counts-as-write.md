# A deletion of an absent key counts as a write

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/deletion_of_absent_key_counts_as_write.py` shows it.

**Promise.** `EXEC` replies null if a watched record was written (docs/gateway.md), and a subscriber gets a record's changes (docs/changes.md). In Redis, a command that finds no key writes nothing.

**How it showed.** `DEL`, `UNLINK`, `PERSIST`, `HDEL` and `GETDEL` of an absent key replied 0 or null. Each made another connection's `EXEC` reply null, and notified a subscriber of a deletion or of a new deadline.

**Cause.** They run a mutation although the record has neither a field nor a deadline: `translate_del` (src/gateway/key_commands.cc:28) and `add_stale_deadline_removal` (src/gateway/record_layout.cc:46).
For `DEL`, `UNLINK` and `PERSIST` that began with the [fix of hidden deadlines](hidden-deadline.md).

**Fix.** Each of these mutations runs only if the field, the record or its deadline exists. For `DEL`, a record with a field skips the test of the deadline, so it still takes three operations per key.

**Cost.** One more operation in `HDEL`, `PERSIST`, `GETDEL` and `APPLY DELETE`.

**Test.** `test_deletion_of_an_absent_key_does_not_abort` in `tests/gateway/test_watch.py`.
