# One idempotency key applies twice in a block with `WATCH` or a script

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/repeated_key_in_watched_block_applies_twice.py` shows it.

**Promise.** A command with an idempotency key takes effect once (docs/gateway.md).

**How it showed.** A block had the same keyed payment twice. After `WATCH`, or with `EVAL` or `HINCRBYFLOAT`, both were applied. A block of other commands was refused.

**Cause.** The [check for a repeated key](idempotency-key-twice.md) is in the client's `IdempotencyPlanner`. A block that runs as a procedure claims its keys with
ordinary operations in `make_claim` (src/gateway/stored_reply.cc:56), which has no such check.

**Fix.** Both paths call `validate_idempotency_keys`, which has the check.

**Cost.** None.

**Test.** `test_block_with_one_key_twice_is_refused` in `tests/gateway/test_idempotency.py`.
