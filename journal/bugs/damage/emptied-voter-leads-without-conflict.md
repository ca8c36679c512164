# A voter with an empty disk leads without knowing of a conflict

Found by a model's reading, and shown by a model-labelled tester with `tests/reproductions/emptied_voter_leads_without_knowing_conflict.py`.

**How it showed.** While replicas differed, a voter got an empty directory and then the leadership. It served the wrong value. The right replica was stopped before the next scrub had ended, and the repair removed it.

**Cause.** As [for a new replica](new-replica-leads-without-conflict.md), a snapshot does not carry the conflict.

**Fix.** [Snapshots carry it](promotion-during-conflict.md), which has the cost.

**Test.** `ConflictScenario.ReplicaThatIsRebuiltFromEmptyDiskKnowsOfConflict`.
