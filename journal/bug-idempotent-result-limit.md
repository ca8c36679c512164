# The limit on the results of a keyed request shrinks with its size

Found by a model-labelled tester of limits. Open.

**Symptom.** A request with an idempotency key that writes 15 MiB on the key's shard and reads 3 MiB on another is refused with `InvalidArgument`, although it is within 16 MiB and 4 MiB. Nothing is applied.

**Cause.** The key's part carries the other shards' results (I2), and is itself limited to 16 MiB.

**Why it stays.** The results must be in the entry that commits. The alternative of I5 shares at most 16 KiB. A larger part needs larger frames, log entries and memory reserves on every node, which nodes of 0.2.0 lack.
The table of limits now states the sum.

**Test.** `tests/reproductions/idempotent_result_limit_depends_on_shard.py`, which is expected to fail.
