# Reads starve a transaction with an idempotency key and large results

Found by a model while it attacked [the fix for named deciders](../transactions/reads-starve-transaction-with-named-decider.md). Release 0.3.1 has it too.

**Symptom.** A keyed transaction writes two records and reads 20 kB from the one on the higher shard. Beside 8 sessions that read both, it completes once or twice in 4 s, and otherwise fails with `Conflict`.

**Cause.** With over 16 KiB of results or over 16 shards, only the key's shard can decide (I2). If that is the lower one, each attempt deadlocks with a reader, and no retry can restore the order of the shards.

**Fix.** From its fifth retry, such an attempt first leases (G4) its records up to the decider's shard, as [the confirmation of an invalid operation](../transactions/conflict-replaces-invalid-argument.md) does.

**Rejected.** Naming the lease in an operation, as the gateway does: its result would be stored under the key. The parts have an added field instead.

**Cost.** Such a retry takes a round trip per leased shard, skips the witnesses, and delays other writes to those records. It needs leaders of 0.3.2.

**Test.** `ReadersScenario.StarveNoWriterWhoseKeyMakesTheLowerShardDecide`, which fails under the mutation `I2_decide_without_leases`, and `tests/reproductions/reads_starve_transaction_with_named_decider.py --idempotency-key`.
