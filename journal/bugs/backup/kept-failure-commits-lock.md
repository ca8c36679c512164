# A backup takes a kept failure for a yes vote

Found by a model-labelled review of the code. It was not reproduced on real programs.

**How it would show.** A part of a transaction is deferred (D7), its client expires, and the later replay fails a condition. A backup whose cut lies between that replay and the other shard's abort applies the other shard's lock, and so holds half of a trade.

**Cause.** Kept results were always successes, so `FrozenShard::get_transactions` listed all of them as committed. D7 also keeps the outcome of an expired client, whatever it is. T4 reads the outcome, and was not affected.

**Fix.** It lists only successes. Such results need cluster version 4, so the hashes that D5 compares with nodes of 0.3.3 do not change.

**Cost.** None.

**Test.** `LockResolutionTest.TakesNoKeptFailureForASuccess`.
