# After a split, the repeat of an applied request got `InvalidArgument`

Found by a model-labelled tester: `applied_repeat_is_invalid_after_split.py`.

**How it showed.** 13 of 20 repeats were answered "not applied", although the coins were credited. Each had a `skip_count` over two keys that a split had separated.

**Cause.** The planner refused the request before any part tested its idempotency key.

**Fix.** Such a request reads its keys (I4), and gets the error only if they are unused. If that read fails, it gets the read's error.
A part that a leader found invalid had the same mistake: its error was reported although the key could not be read.

The first version of this fix omitted the barrier (R4), since the plan looked as if a prepare would carry the session's dependency. The repeat then confirmed causal writes that a failover lost.
A model-labelled tester found that before a release: `repeat_after_split_skips_causal_barrier.py`.

**Cost.** One strong read before the error.

**Test.** `SplitClientScenario.RepeatGetsItsOutcomeAfterSplitOfSkippedOperation`.
