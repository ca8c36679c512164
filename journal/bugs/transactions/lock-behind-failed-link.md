# A crashed client's locks stayed while two leaders could not reach each other

**Found by** two model-labelled testers of release 0.2.0.

**Symptom.** With one link down, both shards served their clients, but the locked fields timed out until the link was repaired.

**Cause.** Only the leader of a lock's shard asked the other parts for the outcome (T4), and only directly.

**Fix.** Followers do the same for committed locks that are two to four `lock_timeout` periods old. The decision follows from durable answers and travels as a request, so it is safe from any node.
That of a lagging follower finds no lock.

**Cost.** While the other part's shard is down, every replica repeats the cancellation. With `replica_count = 1` the lock still waits for the link, and so does the discarding of kept results.

**Test.** `ContentionScenario.FreesLockWhileTwoLeadersCannotReachEachOther` (mutation `T4_only_leader_resolves`).
