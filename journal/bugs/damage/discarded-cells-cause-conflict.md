# A replica that has discarded its cells causes a conflict

Found by the simulator (seed 9004690 of an intermediate commit). A follower had deleted its cells to make room for a snapshot, and the other one was cut off.

**Cause.** The scrub took the difference between the leader and that follower for a conflict. The protection of disputed versions then kept the returning follower from its snapshot.

**Fix.** The hash of a replica that is known to be diverged starts no conflict.

**Cost.** None.

**Test.** `DamageScenario.ReplicaThatIsKnownToBeDivergedCausesNoConflict`.
