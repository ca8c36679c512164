# After a false vouch, a reused term hides a log conflict (open)

Found by a model-labelled tester of [an earlier fix](snapshot-replaces-conflicting-log.md), and shown by `false_vouch_reuses_term.py`. Release 0.4.0 has it too.

**Symptom.** A replica that returns with lost writes follows, and `status` is healthy. It then differs from the others: a strong read returned 1, and after a transfer 100, without a write. If it gets a snapshot, its writes are erased.

**Cause.** The vouched replicas have forgotten a term, and can start it again at the same index. V12 compares only terms and indexes.

**Direction.** A vouch could raise the term by a large random step. Not tried, for lack of time.
