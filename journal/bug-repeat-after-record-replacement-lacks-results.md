# A repeat of a keyed transaction lacks the results of its other shards

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/repeat_after_record_replacement_lacks_results.py` shows it.

**Promise.** A repeat with an idempotency key gets the same results (docs/client-api.md, docs/gateway.md).

**How it showed.** A keyed transaction deletes a record of more than 4,096 cells on the shard of its idempotency key, and writes that record again. Its repeat reports success, but every operation on another shard has an empty result: `LPOP` gives nil and `HINCRBY` 0.

**Cause.** `add_part_outcomes` (src/data/stored_outcome.h:19-26) extends the stored outcome only if that is the last effect of the prepare, and otherwise does nothing. `Workspace::end_request` (src/data/workspace.cc:25) appends the replacement cell of X4 after it. `decode_stored_outcome` (src/client/request_plan.cc) accepts an outcome that lacks parts.

Open.
