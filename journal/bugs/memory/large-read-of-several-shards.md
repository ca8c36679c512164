# An idle node refuses a valid read of several shards in every attempt

Found by the simulator's audit, which was then reduced until it passed. A model-labelled review of the journal noticed that.
`tests/reproductions/large_read_of_several_shards_is_refused.py` shows it.

**How it showed.** A node of 512 MiB answered `overloaded` to 10 of 10 reads of 20 MiB from each of four shards, causal and strong.

**Cause.** All parts arrive together. The results of the first ones filled the memory for unsent replies, and the refusal of one part fails the request.
An earlier fix had exempted a transaction's parts only from the pools of waiting replies, and there without a bound.

**Fix.** A part of a transaction waits for a tick if the last large result of the pool belongs to the same transaction. The exemption ends at 32 MiB.
The parts of a causal read have no common id, so the client repeats the refused ones, one at a time, after all have answered. A second refusal was final.
Neither rule held for [concurrent reads](large-reads-refuse-each-other.md).

**Regression.** The first version repeated no part once another had a false condition, and so could report a later failed operation than the first.
A model-labelled tester showed that with `causal_read_ignores_refused_part.py`. Such a failure no longer ends the repetitions.

**Rejected.** Repeating all refused parts in rounds, which evaluates a quadratic number of large results.

**Cost.** Under real overload, a causal read of several shards makes one more call before it fails. Causal reads need the new client.

**Test.** `MultiShardResultScenario`, `MemoryScenario.CausalReadReportsNoFailureBehindARefusedPart`, and the audit of the random seeds, which again reads all records whole in one transaction.
