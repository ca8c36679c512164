# After a leader change, a client refuses a large keyed request

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/leader_change_refuses_large_keyed_request.py` shows it.

**Symptom.** In a fully upgraded cluster, a request with an idempotency key that writes 15 MiB and reads 3 MiB on another shard fails with `InvalidArgument`. The failure is stored under the key.

**Cause.** Since [the fix for a stalled repair](../upgrade/repair-stalls-during-upgrade.md), `ShardRouter::handle_shard_info` lowers the level to 2 in each new term. A client that learns the new leader from a follower does not ask the leader,
and only replies to parts of transactions have the level. `enforce_size_limit` runs before the decider's part is sent.

**Fix.** The size limit follows the highest level that any replica has reported.

**Cost.** If a node of 0.3.0 joins that shard later and leads it, such a request fails by its timeout instead.

**Test.** `TransactionTest.KeepsSizeLimitOfKeyedRequestUntilNewLeaderReportsItsLevel`.
