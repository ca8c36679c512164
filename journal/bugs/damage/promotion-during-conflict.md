# A learner is promoted before it knows of a conflict

Found by a model-labelled tester, with `tests/reproductions/promotion_during_conflict_serves_wrong_value.py`.

**How it showed.** While replicas differed, a repair or a drain added a voter. It led before the next scrub had ended, and served the wrong value.
If the right replica was down by then, it was removed, and the wrong value stayed.

**Cause.** `change_one_voter` (src/raft/membership.cc) [waits](new-replica-leads-without-conflict.md) only while a disputed voter is absent. Otherwise it promotes a learner at once, which learns of the conflict only from the verdict of a scrub.

**Fix.** A leader with a conflict changes no voter at all. Its snapshots also carry the conflict, which the receiver stores at once. That covers a voter that is rebuilt from an empty disk.

**Cost.** Moves and repairs of such a shard wait for the operator. One added field in `SnapshotChunk`, which earlier releases ignore.

**Tests.** `ConflictScenario.MoveChangesNoVoterUntilTheConflictEnds` and `ReplicaThatIsRebuiltFromEmptyDiskKnowsOfConflict`.
