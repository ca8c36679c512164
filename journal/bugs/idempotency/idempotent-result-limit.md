# The limit on the results of a keyed request shrinks with its size

Found by a model-labelled tester of limits.

**Symptom.** A request with an idempotency key that writes 15 MiB on the key's shard and reads 3 MiB on another is refused with `InvalidArgument`, although it is within 16 MiB and 4 MiB. Nothing is applied.

**Cause.** The key's part carries the other shards' results (I2), and is itself limited to 16 MiB.

**Fix.** With feature level 3, the votes in a part may exceed the request's 16 MiB by up to 4 MiB. The results must be in the entry that commits, and I5 shares at most 16 KiB, so the part itself has to grow.
A client keeps the old limit while a replica of the key's shard has not reported that level, since an older leader closes the connection on such a frame.

**Cost.** A client's frame can have 20 MiB instead of 16.

**Test.** `test_results_of_other_shards_do_not_count_toward_request_size`, and `tests/reproductions/idempotent_result_limit_depends_on_shard.py`.
