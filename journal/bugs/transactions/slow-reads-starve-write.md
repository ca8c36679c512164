# Overlapping slow reads of several shards starve a write

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/slow_reads_starve_write.py` shows it.

**Symptom.** In a healthy cluster, a write to a small record fails after 20 s, while over 200 later reads of that record and of a large one complete. With 0.3.0, no write waits for more than 1 s.

**Cause.** With [T10](slow-read-never-commits.md), the lock of a slow read outlives T4, so it counts as overdue, and its waiters lose their precedence.
Read-only prepares that may queue [ignore lock intents](trades-starve-trade-with-false-condition.md), so nothing keeps them from overlapping.

**Fix.** In 0.3.1, a read-only transaction deferred no cancellation, which reopened [its bug](slow-read-never-commits.md) and left that of writing transactions. Now [waiters keep their precedence](slow-transactions-starve-write.md) behind any deferred lock.

**Cost.** A write waits for the slow reads that already hold its record.

**Test.** `OverlappingDeferralScenario.SlowReadsStarveNoWrite`, which fails under the mutation `T10_deferred_lock_is_overdue`.
