# Writes during a conflict of replicas erase the only right version

Found by a model-labelled tester. In `tests/reproductions/writes_during_conflict_erase_right_replica.py`, the leader silently has a wrong value, one follower is its copy, and `status` reports the conflict.
The other follower is stopped while the shard takes more writes than the WAL retains. After its return the cluster is healthy, and serves the wrong value. Version 0.3.1 keeps the conflict and the right value.

**Cause.** A leader with a conflict now accepts writes to the agreed buckets, so an intact follower can come to need a snapshot. The leader sends one although its own cells are suspect.
In the next scrub all three hashes agree, and `ScrubCoordinator::choose_verdict` (src/worker/scrub_coordinator.cc) ends the conflict.

**Fix.** A leader with a conflict takes no write while a voter with intact cells is absent or lags. It sends such a voter no snapshot unless two other intact replicas remain.

**Cost.** One that lags all the same needs `shard rebuild`.

**Test.** `ConflictScenario.TakesNoWriteWhileOneVersionIsAbsent` and `ReplacesNeitherVersionBySnapshot`.
