# The waits for one lease on several shards add up

Found by a model-labelled tester. `tests/reproductions/lease_of_many_shards_fails_transaction.py` shows it.

**How it showed.** A gateway was killed during a script's lease of 3.6 s. An `MSET` or `MGET` of its keys took 1.4 s with two shards, and got `TRYAGAIN` with six or more.

**Cause.** Each part waits for half of the remaining timeout, and then shortens only the lease of its own shard. In 0.3.1, the lease ended on all shards after 1 s.

**Fix and cost.** Those of [the transaction with a named decider](lease-starves-named-decider.md): a part with at most 2 s left waits for no lease that is older than 1 s.

**Test.** `RecordVersionScenario.LongLeaseEndsOnAllShardsWhenAWriteWithAShortTimeoutWaits`.
