# One list at the highest sequence number makes a whole backup unreadable

Found by a model-labelled tester of the operator's tools.

**Symptom.** After `set_next_sequence_number` with 2^62, two pushes and a pop, `backup` and `export` succeed.
`verify-backup`, `restore` and `import` refuse the whole files. So they do after `push_front` at -2^62.

**Cause.** Pushes pass `max_assigned_sequence_number`. The exporter writes such a number as `SetNextSequenceNumber`, and the reader and the parser check it against that limit.

**Reproduction.** `tests/reproductions/sequence_number_makes_backup_unreadable.py`.

**Fix.** A push fails if its number, or the next one, would be outside the range of `SetNextSequenceNumber`. Widening the reader's range instead would only have moved the limit,
since a restore uses the same operation as any client.

**Cost.** None. Numbered lists are not in any release.

**Test.** `test_push_takes_no_sequence_number_that_a_backup_cannot_hold` in `tests/backup/test_transfers.py`.
