# The only intact replica cannot return behind a damaged leader

Found by a model-labelled tester. `tests/reproductions/intact_replica_behind_damaged_leader_cannot_return.py` shows it.

**How it shows.** The running replicas cannot read one record, and serve more than the retained WAL while the intact one is down.
After its return, `status` shows it as `rebuilding` without end. The record, and a write that waits for it (D7), stay unavailable.

**Cause.** A damaged leader releases its WAL like any other, but sends no snapshot (D2). The intact replica's log is too short to win an election.
Release 0.3.1 does the same unless a write waits, which stopped its shard and so kept the WAL.

**Fix.** An unreadable replica is the last to lose its log in memory. While an intact voter is absent, a leader without a view refuses writes once that log has a quarter of `retained_log_bytes`.

**Cost.** Such a shard then only serves reads, until the voter returns.

**Test.** `UnreplayedRequestScenario.KeepsTheLogThatTheIntactReplicaNeeds`.

**Still open.** If no write waits, the leader takes writes without that limit, as in 0.3.1: it would stop a whole shard for good after the loss of the intact machine, for the sake of a few records.
`intact_replica_without_waiting_write_cannot_return.py` is expected to fail. A restart also empties the log in memory, so that only the retained WAL has the entries. A snapshot that skips the unreadable records would close both, and was not attempted.
