# Large reads of several shards refuse each other for ever

A model-labelled tester of 0.3.1 saw the concurrent case. The simulator's seed 7126750 found the single one, at commit `b73dcc0`.

**How it showed.** Four sessions that each read 20 MiB from each of eight shards got `overloaded` in all 418 strong attempts of 90 s, and in 152 of 158 causal ones
(`tests/reproductions/large_reads_refuse_each_other.py`). In the simulator, an idle node refused one read of three shards until the liveness check ended.

**Cause.** The [earlier fix](large-read-of-several-shards.md) let a part wait for the memory of replies only if the last *large* result was its own transaction's.
Concurrent transactions overwrote that slot, so each lost some part. In the seed, two results below `large_value_bytes` filled a tiny pool, and never set the slot.
A causal read failed at the second refusal of a part, after it had received most of its results.

**Fix.** At any such shortage, the parts of one transaction wait, and those of the others are refused. All nodes rank transactions alike, so the first is refused nowhere.
A waiting part is not evaluated again until its result can fit. A causal read that has received over 128 KiB repeats a refused part with a backoff.
The script then had 5 successes in 98 strong attempts, in 25 s, and 7 in 8 causal ones.

**Wrong guesses.** The seed looked like a leaked reservation; the pool was empty between the attempts.
A rank by hash alone gave 2 successes in 285 attempts. The winner outlasted `lock_timeout`, and its retry had a new rank. So a retry now ranks first, and it needs [T10](../transactions/slow-read-never-commits.md) for reads.

**Rejected.** Letting all parts wait. Their transactions would hold locks meanwhile, and in a long queue all would time out.

**Cost.** One transaction per node can wait until its timeout where it was refused at once, and so can a large causal read. The others still get `overloaded`, and must be repeated.

**Tests.** `MultiShardResultScenario.ConcurrentReadsDoNotRefuseEachOtherForEver`, and in `MemoryScenario`,
`SmallResultsOfATransactionDoNotRefuseItsLargeOne` and `CausalReadWithLargeResultsRepeatsARefusedPartUntilItSucceeds`.
