# One list at the highest sequence number makes a whole backup unreadable

Found by a model-labelled tester of the operator's tools. Open.

**Symptom.** After `set_next_sequence_number` with 2^62, two pushes and a pop, `backup` and `export` succeed.
`verify-backup`, `restore` and `import` refuse the whole files. So they do after `push_front` at -2^62.

**Cause.** Pushes pass `max_assigned_sequence_number`. The exporter writes such a number as `SetNextSequenceNumber`, and the reader and the parser check it against that limit.

**Reproduction.** `tests/reproductions/sequence_number_makes_backup_unreadable.py`.
