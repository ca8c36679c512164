# The automatic repair ends a conflict of replicas with the wrong version

Found by a model-labelled tester. `tests/reproductions/repair_during_conflict_erases_right_replica.py` shows it.

**How it shows.** While replicas differ, the one with the right version is down for `repair_delay`. A copy of the wrong version replaces it, the next scrub agrees, and the shard serves the wrong value.

**Cause.** `change_one_voter` (src/raft/membership.cc) keeps an absent voter if the leader is damaged, but not if it has a conflict.

**Fix.** A leader with a conflict removes no voter with intact cells unless two other intact replicas remain.

**Cost.** If that machine is gone, the shard takes no writes until an operator starts its node with an empty directory.

**Test.** `ConflictScenario.RepairKeepsAbsentVersionUntilItsNodeReturnsEmpty`.
