# `tandemkv changes` omits an acknowledged transaction

Found by a model's review of version 0.3.0, and reproduced in the simulator.

**Symptom.** A client crashes after the reply to its transaction. Until the locks time out, `changes` without `--follow` ends without those writes, and with exit status 0.

**Cause.** The command ended each shard at its leader's last index. The effects enter the log only with the decision.

**Fix.** Rule Y5. A page names the leader's term and its oldest lock on a selected key. The end is fixed once the locks of the first contact are gone, and again after a failover, whose replay can move an acknowledged write to a later index.

The first version [failed for a slow reader](slow-reader-of-history-gets-undecided-error.md).

**Cost.** The command waits for those decisions, and fails after 10 s and four `lock_timeout`. A page has an added field, which 0.3.0 neither sends nor reads.

**Test.** `HistoryScenario.WaitsForDecisionOfAcknowledgedTransaction`, and `tests/reproductions/slow_reader_of_history_gets_undecided_error.py`.
