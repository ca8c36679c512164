# Reads starve a transaction whose named decider is on the lower shard

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/reads_starve_transaction_with_named_decider.py` shows it. Release 0.3.0 starves such a writer too.

**Symptom.** Beside 8 sessions that read both of its records, a writer completes 1 to 3 transactions in 4 s, and others fail with `Conflict`. Without `set_decider`, it completes over 500.

**Cause.** The writer locks the higher record, and its decider meets a reader's lock on the lower one, while that reader waits for the higher. [The fix for other deciders](one-reader-starves-transaction.md) left named ones out.

**Fix.** The reply to an abort says whether the lock has blocked a part of another transaction. After a named decider's failed wait, the client then takes that record for contended, so it queues, and the existing rule restores the order of the shards.

**Rejected, by reading.**

| Idea | Flaw |
|---|---|
| Replace a named decider from the fifth retry | After one long lock on an auction, all of its bidders would lock it, and keep each other in that state |
| Set `may_have_deadlocked` after a failed wait | The highest contended shard then decides, which is still the named one |

**Cost.** None for a transaction that blocks no other. The fix needs an upgraded leader.

**Test.** `ReadersScenario.StarveNoWriterThatNamesTheLowerShardAsDecider`, which fails under the mutation `T7_ignore_blocked_part`.

[Start times](../../protocol/lock-order.md) have since replaced the schedule of retries, the lock intents and the leases of the client.
