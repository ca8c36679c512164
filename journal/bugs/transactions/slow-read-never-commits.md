# A transaction whose read outlasts `lock_timeout` never commits

Found by the simulator in seed 369681, and first blamed on its settings. A model's review noted that the product accepts them, and that a large or cold record does the same.

**Symptom.** The transaction fails with `conflict`, "a lock of the transaction timed out", however long its timeout is.

**Cause.** The fast part takes its lock, which T4 resolves by cancelling the decider's part while the slow one is still evaluated. Every retry repeats that.

**Fix.** Rule T10: before the retry, the client asks the decider's leader to refuse those cancellations for twice as long as the cancelled attempt took. The leader keeps that only in memory, since its loss only costs an attempt.

**Rejected.**

| Idea | Why not |
|---|---|
| A longer timeout in the prepare | Followers resolve locks too, so it would have to be in the log and in checkpoints |
| A leader cancels no request that it is evaluating | With three parts, the cancelled id is that of a decider that has not been sent |
| Send the slow part first | Fails with two slow parts |

**Failed attempt.** The deferred locks of read-only transactions [starved writes](slow-reads-starve-write.md), so 0.3.1 applied T10 only to writing ones.
It covers all since [waiters keep their precedence](slow-transactions-starve-write.md) behind a deferred lock. `tests/reproductions/slow_read_of_several_shards_never_succeeds.py` shows the case of a read.

**Cost.** Writes to a slow transaction's records wait for it, for up to 20 s. For that reason `reader` credentials cannot defer a cancellation. Clients of 0.3.0 keep the old limit.
Nodes must be upgraded before clients, or slow reads can starve writes on leaders of 0.3.1.

**Test.** `SlowTransactionScenario`, with the mutations `T10_ignore_deferral` and `T10_defer_only_writes` as the unfixed code.
