# A snapshot during a conflict replaces the only right replica

Found by a model-labelled tester, with a script that needed a changed entry to spread, which [entry checksums](../../protocol/entry-checksums.md) now prevent.

**How it showed.** While replicas differed, the right one fell behind the retained log, or had one transient read error. It got a snapshot of the wrong version, and the conflict ended.

**Cause.** A leader spared only an intact voter, and only while fewer than two other intact ones remained. A replica that had [caught up from its log](catch-up-during-conflict.md) counted as the second.

**Fix.** In a conflict, no intact or unreadable voter gets a snapshot. One that can read its cells again counts like a replica with disputed entries. As an unconfirmed one, it would be outvoted by the leader and its copy.

**Cost.** Such a voter waits for `shard rebuild`. If the quorum needs it, the shard waits for another voter to return.

**Tests.** `ConflictScenario.KeepsVersionWhoseReplicaHasHadReadError` and `.DisputedCopyIsNoReasonToReplaceTheOtherVersion`.
