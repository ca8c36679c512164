# Rebuilds do not end a conflict once a repair has begun

Found by a model-labelled tester, with `tests/reproductions/rebuilds_do_not_end_conflict_after_repair.py`.

**How it showed.** While replicas differed, the right one was down for `repair_delay`, and returned. `shard rebuild` of each other voter in turn left the conflict as it was.

**Cause.** A leader that is to be rebuilt hands over first, and preferred any placed voter to one that is being replaced. So the leadership went to copies of the wrong version, which sent the snapshots.

**Fix.** In a conflict, that handover goes to an intact voter, even an unfit or unplaced one. The rebuild of a follower still copies the leader, whatever its version. That is harmless, since a copy is unconfirmed and outvotes no intact replica.
The manual now says to begin with the leader, and no longer advises to rebuild every node that stays `rebuilding`, which may have the right version.

**Wrong guess.** The script still failed after the fix, which was blamed on the leader balancer. Its library changed every copy of the value that node 1 received, also the new snapshot. It now changes only the first.

**Cost.** None.

**Test.** `DamageTest.RebuildOfLeaderCopiesOtherVersionAlthoughItsNodeIsBeingReplaced`.
