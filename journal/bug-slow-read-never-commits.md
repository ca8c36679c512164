# A transaction whose read outlasts `lock_timeout` never commits

Found by the simulator, and first blamed on its settings. A model's review noted that the product accepts them, and that a large or cold record does the same.

**Symptom.** The transaction fails with `conflict`, "a lock of the transaction timed out", however long its timeout is.

**Cause.** The fast part takes its lock, which T4 resolves by cancelling the decider's part while the slow one is still evaluated. Every retry repeats that.

**Fix.** Rule T10: before the retry, the client asks the decider's leader to refuse those cancellations for twice as long as the cancelled attempt took. The leader keeps that only in memory, since its loss only costs an attempt.

**Rejected.**

| Idea | Why not |
|---|---|
| A longer timeout in the prepare | Followers resolve locks too, so it would have to be in the log and in checkpoints |
| A leader cancels no request that it is evaluating | With three parts, the cancelled id is that of a decider that has not been sent |
| Send the slow part first | Fails with two slow parts |

**Cost.** A client that crashes in such a retry keeps its locks for up to 20 s. For that reason `reader` credentials cannot defer a cancellation. Clients of 0.3.0 keep the old limit.

**Open for read-only transactions.** Their deferred locks [starved writes](bug-slow-reads-starve-write.md), since T3 takes them for those of an outage. A fix has to tell the two apart.
`tests/reproductions/slow_read_of_several_shards_never_succeeds.py` shows it.

**Test.** `SlowTransactionScenario`, with the mutation `T10_ignore_deferral` as the unfixed code.
