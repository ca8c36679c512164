# A failover replays a write on a record that differs between replicas

Found by a model-labelled tester. In `tests/reproductions/replay_during_conflict_uses_wrong_record.py`, `status` reports a conflict, and the leader refuses an increment of the record that differs.
The same increment succeeds if the leader is paused. It returns the wrong balance plus 1, its effect replaces the only right version, and the cluster becomes healthy. Version 0.3.1 does the same.

**Cause.** Only `RequestGate::open_records` tests the conflict. The witnesses accept the request, and the next leader's replay (src/shard/replay.cc) evaluates it on its own cells unless they are known to be diverged.

**Fix.** A witness that knows of a conflict rejects requests for the records that may differ, so they reach no replay threshold. A request that was accepted before the scrub's verdict counts as before it.

**Cost.** A replica that has missed the end of a conflict keeps those records from the fast path until its next scrub.

**Test.** `ConflictScenario.ReplaysNoWriteOnRecordThatDiffers`.
