# A waiting rival spreads an outage to an unlocked record

Found by a model-labelled tester of the order of writes.

**Symptom.** A shard without a majority keeps one record of a healthy shard locked. Transactions on another record of that shard stall and fail with `conflict`, while one session tries to write both records. In release 0.3.0 that needs writes to the same fields. Since T9, any fields suffice.

**Cause.** `RequestGate::suspend_for_lock` (src/shard/request_gate.cc) queues a prepare behind the last rival for its record until that rival ends. When the rival goes on to wait for an overdue lock, `await_lock` revokes its precedence, but does not release `next_rival`.

**Fix.** A prepare that waits for an overdue lock leaves its chain, and resumes its successor. It can join a chain again once that lock is gone.

**Cost.** None.

**Test.** `ContentionScenario.RivalBehindUnresolvableLockBlocksNoTransaction`, and `tests/reproductions/rival_spreads_outage_to_unlocked_record.py`.
