# Overlapping slow transactions starve a write to a record that they read

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/slow_transactions_starve_write.py` shows it.

**Symptom.** As with [slow reads](slow-reads-starve-write.md), a write fails after 20 s while about 200 later transactions complete. With 0.3.0, no write waits for much more than 1 s.

**Cause.** A lock whose cancellation is deferred (T10) outlives T4, as does one whose decider is down. T3 took both for an outage, so their waiters lost their precedence.

**Fix.** The decider's leader marks its refusal of a cancellation. A lock is not overdue if such a refusal has arrived in the last `lock_timeout` period. If the decider goes down, the refusals end, and so does the precedence.

**Cost.** A write still waits for the slow transactions that already hold its record: up to 4.3 s in one run of the script. A leader of 0.3.1, on either shard, behaves as before.

**Test.** `OverlappingDeferralScenario`, which fails under the mutation `T10_deferred_lock_is_overdue`.
