# A repeat of a keyed transaction lacks the results of its other shards

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/repeat_after_record_replacement_lacks_results.py` shows it.

**Promise.** A repeat with an idempotency key gets the same results (docs/client-api.md, docs/gateway.md).

**How it showed.** A keyed transaction deletes a record of more than 4,096 cells on the shard of its idempotency key, and writes that record again. Its repeat reports success, but every operation on another shard has an empty result: `LPOP` gives nil and `HINCRBY` 0.

**Cause.** `add_part_outcomes` extended the stored outcome only if that was the last effect of the prepare. `Workspace::end_request` appends the replacement cell of X4 after it.

**Fix.** `add_part_outcomes` extends the last write to a field of an idempotency record, wherever it is among the effects. Backups resolve locks with the same function.

**Cost.** None.

**Test.** `test_repeat_has_all_results_after_replacement_of_large_record` in `tests/client/bindings/test_idempotency_keys.py`.
