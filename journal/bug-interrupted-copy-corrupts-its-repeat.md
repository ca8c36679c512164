# An interrupted copy from Redis corrupts its repeat

Found by a model-labelled tester. In `tests/reproductions/interrupted_copy_corrupts_its_repeat.py`, a copy hangs on a paused gateway and is interrupted. Its repeat through another gateway exits with 0. When the first gateway resumes, the first run's `DEL` deletes the copied key. A late `RPUSH` would duplicate elements in the same way.

**Cause.** `write_once` (examples/copy_from_redis.py) has a new idempotency key for each block, and no fence between runs. A gateway runs the writes that have arrived on a closed connection. Each run could increment a counter, which each of its blocks requires with `APPLY IFEQUAL` or `IFATMOST`.

Open.
