# `node add` accepted the id of a removed node

Found by a model-labelled tester of membership changes.

**Symptom.** An empty node joined under a removed id. Replicas that had missed the removal would count it as the old node with a lost disk.

**Cause.** Nothing recorded a removal.

**Fix.** A removal sets a field in the map's record, and an addition requires its absence in the same write. A founder that is not in the map was removed too, by any release.
The ids are not part of the map itself, since a node that got its map from an older release would write the list back without them.

**Cost.** One field per removal. The id of an added node that an earlier release removed is still accepted.

**Test.** `test_removed_id_cannot_be_added_again`.

## An id that a release before 0.3.1 removed

No fix exists. These options were compared by reasoning, and none was built.

| Option | Result |
|---|---|
| Find the removal | The map of those releases has only the present nodes, and their logs have been compacted. Ids are not consecutive, so a gap proves nothing |
| Ask the nodes whether a view names the id | A node that answers has followed the map. The one that has missed the removal is down |
| Refuse `node add` while a node has not run this release | Prevents the replacement of a dead node during every upgrade, and a node's old disk can still return later |

The addition is the same event as a drained node that is wiped and undrained, which is permitted. The empty node is excluded (V3), and once verified it has a later log than any replica that missed the removal, so it refuses that one its vote.
`FormerReplicaScenario.DeposedLeaderCommitsNothingWithOldDiskAndEmptiedFormerVoter` has such a former voter.
