# A transaction without retries lost its named decider

Found by a model-labelled tester of the lock order.

**Symptom.** With `set_conflict_retry(false)` and two contended parts, the highest shard decided instead of the named one. The gateway's merged writes name a shard that has just answered, so that the outage of another cannot leave their outcome unknown.

**Cause.** The planner took the lack of a start time for cluster version 3, where only the order of the shards prevents deadlocks. A transaction without retries has no start time either.

**Fix.** It never waits, so it keeps its decider.

**Test.** `KeepsNamedDeciderWithoutRetriesIfSeveralPartsAreContended`.
