# The limit on a wait for locks applied to every wait

**Found by** two model-labelled testers of release 0.2.0.

**Symptom.** After conflicts, a transaction failed with `unavailable` in a planned restart, with `overloaded` on a cold record, or never committed if it was large, although most of its timeout was left.

**Cause.** A decider's wait for a lock can deadlock (T7), so the client limited it to 10 ms, by sending that as the request's timeout. The leader applied it to loads, slices and admission too.
The [queues for contended records](../../protocol/parallel-commit.md) had left this only in every fourth retry of such a decider.

**Fix.** The limit has a field of its own, `max_lock_wait_ms`, which counts only while the request waits for a lock. A part that is cancelled after that wait is a conflict, which the client retries.

**Cost.** One optional field, which only shards of feature level 2 receive.

**Test.** The client's test of deciders that can deadlock requires the full timeout beside the limit, and `ContentionScenario.EndsDeadlocksOfOppositeDeciders` that the limit ends the wait.
`SlowDeciderScenario` requires that it ends nothing else, and fails under the mutation `T7_lock_wait_limits_every_wait`.

[Start times](../../protocol/lock-order.md) have since replaced the schedule of retries, the lock intents and the leases of the client.
