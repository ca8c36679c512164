# `restore --overwrite` deletes an idempotency key that was used again

Found by a model-labelled tester in 0.3.1. `tests/reproductions/overwrite_deletes_reused_idempotency_key.py` shows it.

**How it showed.** A key expired after a backup, and was used again for an increment of a record that the backup lacked. After `restore --overwrite`, the repeat of that increment ran a second time.

**Cause.** `invalidate_outcomes` marks the live key as replaced, but the load then replaces that record by the one of the backup, whose deadline has passed. No key remains, while the effects do.

**Fix.** The loader never lowers the deadline of an idempotency key. It writes the saved outcome only if the record is absent or has no later deadline. A later one belongs to a later use, which keeps its record: marked as replaced after `--overwrite`, and unchanged after `import`, which had the same bug.

**Rejected.** Skipping the saved keys that have expired needs the cluster time in the command, and still shortens a key when two clusters have both used it.

**First attempt.** It guarded only records with the one field `outcome`, and so missed the keys of a gateway's scripts, which also hold a reply.

**Cost.** Six more operations for each loaded key.

**Tests.** `test_load_keeps_an_idempotency_key_that_was_used_again` and `test_import_replaces_a_very_large_record_beside_idempotency_keys`.
