# The copy from Redis left keys without deadlines, and stopped at a large value

Found by a model-labelled tester of the gateway.

**Symptom.** After Ctrl-C, a copied login lock had no deadline. If it had expired in Redis before the repeat, it stayed forever.
A string above 32 MiB ended every run with a traceback that named no key.

**Cause.** The deletion, the data and the deadline were separate requests. The gateway closes a connection at a command above 32 MiB.

**Fix.** The deadline is in the block of every batch: with it only in the first, a key that expires
between two batches would be created again without one. Sizes are checked before the first write. A transient error is repeated with the same idempotency key on a new connection.

**Cost.** None.

**Tests.** `tests/gateway/test_copy_from_redis.py`.
