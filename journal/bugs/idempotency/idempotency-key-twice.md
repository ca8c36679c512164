# One idempotency key applied twice within one request

Found by a model-labelled tester of the gateway.

**Symptom.** A `MULTI` block with a redelivered order charged it twice, also with `NX`.

**Cause.** All tests of a request's keys precede all of their claims, and equal keys were accepted.

**Fix.** The client refuses such a request with `InvalidArgument`, so the gateway discards the block.

**Cost.** None.

**Tests.** `StrongPathTest.RefusesOneIdempotencyKeyTwice` in `tests/client/core/strong_path_test.cc`.
