# The history kept the value of an outvoted replica

Found by a model-labelled tester, with `tests/reproductions/history_keeps_value_of_outvoted_replica.py`.

**How it showed.** A scrub had found a silently changed value, and that replica was rebuilt. Whenever its node led, `tandemkv changes` printed the changed value.

**Cause.** `HistoryReader::make_scan` (src/worker/history_reader.cc) also read the WAL from before the snapshot that replaced the diverged cells.

**Failed attempt.** A scan began at the first entry of the WAL's index that has the replica's current generation. The script and `HistoryScenario` passed.
But that applies to every snapshot, and by reading it also hides the correct writes between the snapshot and the next entry of the index. After the move of a sole replica, or once each replica has had a snapshot, `tandemkv changes` would report gaps for writes that it prints now.

**Fix.** A replica that diverges stores the end of its log with its condition, and the history skips earlier entries. They are a gap on that replica (Y2), so the command asks another.

**The same kind.** During a conflict, the command printed the leader's version, with exit status 0. The lead model found that by reading, and reproduced it on 0.3.2. A replica in a conflict now gives no history of records that may differ.

**Cost.** An added field of the stored condition, and so data format 6. `shard rebuild` also ends that replica's earlier history, so a rebuild of every replica leaves a gap. During a conflict, a query by prefix fails.

**Tests.** `history_keeps_value_of_outvoted_replica.py`, which now also restarts the node, and `history_during_conflict_prints_disputed_value.py`. Both fail on 0.3.2, and CI runs them.
