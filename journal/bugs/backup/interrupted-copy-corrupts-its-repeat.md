# An interrupted copy from Redis corrupts its repeat

Found by a model-labelled tester. In `tests/reproductions/interrupted_copy_corrupts_its_repeat.py`, a copy hangs on a paused gateway and is interrupted. Its repeat through another gateway exits with 0. When the first gateway resumes, the first run's `DEL` deletes the copied key. A late `RPUSH` would duplicate elements in the same way.

**Cause.** `write_once` (examples/copy_from_redis.py) has a new idempotency key for each block, and no fence between runs. A gateway runs the writes that have arrived on a closed connection. Each run could increment a counter, which each of its blocks requires with `APPLY IFEQUAL` or `IFATMOST`.

**Fix.** Each block follows a `WATCH` of its key, so it has no effect once a later run has changed the key. The first batch deletes the key again, since the deletion of an absent key changes no version.

**Rejected.** A counter of runs. Processes that copy different patterns would fence each other.

**Cost.** One more round trip per block.

**Test.** `test_late_block_of_interrupted_copy_does_not_change_its_repeat`, with each of three blocks arriving at each of five points.
