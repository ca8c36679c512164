# The only intact replica cannot return behind a damaged leader

Found by a model-labelled tester. `tests/reproductions/intact_replica_behind_damaged_leader_cannot_return.py` shows it.

**How it shows.** The running replicas cannot read one record, and serve more than the retained WAL while the intact one is down.
After its return, `status` shows it as `rebuilding` without end. The record, and a write that waits for it (D7), stay unavailable.

**Cause.** A damaged leader releases its WAL like any other, but sends no snapshot (D2). The intact replica's log is too short to win an election.
Release 0.3.1 does the same unless a write waits, which stopped its shard and so kept the WAL.

**Fix.** An unreadable replica is the last to lose its log in memory. While an intact voter is absent, a leader without a view refuses writes once that log has a quarter of `retained_log_bytes`.

That left a leader without a waiting write, a restart, and five such shards on one node. So a replica that is damaged, or knows of a conflict, also retains its WAL beyond `retained_wal_bytes`, as far as disk space permits (W2).

**Rejected.** Refusing writes behind every damaged leader. It would stop a whole shard for good after the loss of the intact machine, for the sake of a few records, and would not keep the WAL, which all shards share.

**Cost.** A shard with a waiting write only serves reads beyond that quarter, until the voter returns. The WAL can take half of the spare disk space meanwhile.

**Tests.** `UnreplayedRequestScenario.KeepsTheLogThatTheIntactReplicaNeeds`, `.SecondDamagedShardDoesNotTrimTheLogOfTheWrite` and `.KeepsTheWalThatTheIntactReplicaNeedsThroughRestarts`,
`DamageScenario.DamagedReplicasKeepTheWalThatTheIntactOneNeeds`, and `ConflictScenario.KeepsTheWalThatTheAbsentVersionNeeds`.

**Still open.** The WAL is gone if the damage comes or shows too late, if disk space runs short, or with `retained_wal_bytes = 0`. `intact_replica_behind_later_damage_cannot_return.py` is expected to fail.
The intact replica keeps its old cells. A snapshot that skips the unreadable records would need to know that none of them has changed since, and was not attempted.
