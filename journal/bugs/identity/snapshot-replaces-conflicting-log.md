# A snapshot replaced a replica with writes that the leader lacked

Known as the cost of [an earlier fix](../availability/log-conflict-aborts-node.md); it has no script. It takes a mistaken `shard vouch`.

**Cause.** Only entries were compared with the committed log (V12).

**Fix.** Before it installs a snapshot, a replica compares the first indexes of its terms with its own, and rejects the leader if they differ.

**Limit.** Those indexes are in the last chunk. A replica whose disk has no room for both copies deletes its cells before that (W4).

**Test.** `SnapshotConflictScenario.FollowerKeepsCommittedLogThatSnapshotContradicts`.
