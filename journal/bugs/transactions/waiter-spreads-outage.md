# A request that waits for a lock spreads the outage of another shard

**Found by** a model-labelled tester before release 0.3.0. Release 0.2.0 does not have it.

**Symptom.** A shard loses its majority, and a purchase keeps a lock on one field of a shop on a serving shard. One read of the shop's record begins within the next second.
Transactions that prepare other fields of the shop then fail with `conflict` until that read's wait ends, after its timeout or 10 s.
A transaction succeeds if the shop's part can become its decider.

**Cause.** `RequestGate::await_lock` tests whether the lock is overdue only when the wait begins. Nothing wakes the waiter, or revokes its precedence (T3), when the lock becomes overdue later.

**Fix.** At each tick, a leader revokes the precedence of the requests that wait for an overdue lock. That costs one lookup per awaited lock and tick.

Since 0.3.1, the lock itself [stops all writes to the shop's record](../history/notifications-reorder-session-writes.md). The fix still frees the other records that the waiter reads, and the tests use such a record.

**Tests.** `ContentionScenario.RequestLosesPrecedenceWhenItsLockBecomesUnresolvable`, and `tests/reproductions/waiter_spreads_outage_to_healthy_shard.py`.
