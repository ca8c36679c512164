# A second damaged shard trims the log that a waiting write depends on

Found by a model-labelled tester. `tests/reproductions/second_damaged_shard_trims_log_of_waiting_write.py` shows it.

**How it shows.** As [before](intact-replica-behind-damaged-leader.md), the intact replica stays `rebuilding`, and an acknowledged write stays unavailable.

**Cause.** `get_retention_priority` (src/worker/replica_set.cc) treats all unreadable replicas alike, but only a leader without a view limits its writes.
Another damaged shard fills `retained_log_bytes`, and both logs are trimmed.

**Fix.** Only the logs of shards without a view are trimmed last. Five of them on one node can still exceed `retained_log_bytes` together, and then rely on the retained WAL.

**Cost.** None.

**Test.** The script. `UnreplayedRequestScenario.KeepsTheLogThatTheIntactReplicaNeeds` has one such shard.
