# The copy from Redis left keys without deadlines, and stopped at a large value

Found by a model-labelled tester of the gateway.

**Symptom.** After Ctrl-C, a copied login lock had no deadline. If it had expired in Redis before the repeat, it stayed forever.
A string above 32 MiB ended every run with a traceback that named no key.

**Cause.** The deletion, the data and the deadline were separate requests. The gateway closes a connection at a command above 32 MiB.

**Fix.** The deletion is in the block of the first batch, and the deadline in every block: with it only in the first, a key that expires
between two batches would be created again without one. Sizes are checked before the first write. A transient error is repeated with the same idempotency key on a new connection.

**Cost.** None; a small key takes one request instead of up to three.

**Tests.** `tests/gateway/test_copy_from_redis.py`.
