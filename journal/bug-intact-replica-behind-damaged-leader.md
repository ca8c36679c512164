# The only intact replica cannot return behind a damaged leader

Found by a model-labelled tester. Open: `tests/reproductions/intact_replica_behind_damaged_leader_cannot_return.py` is expected to fail.

**How it shows.** The running replicas cannot read one record, and serve more than the retained WAL while the intact one is down.
After its return, `status` shows it as `rebuilding` without end. The record, and a write that waits for it (D7), stay unavailable.

**Cause.** A damaged leader releases its WAL like any other, but sends no snapshot (D2). The intact replica's log is too short to win an election.
Release 0.3.1 does the same unless a write waits, which stopped its shard and so kept the WAL.
