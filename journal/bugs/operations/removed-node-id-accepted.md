# `node add` accepted the id of a removed node

Found by a model-labelled tester of membership changes.

**Symptom.** An empty node joined under a removed id. Replicas that had missed the removal would count it as the old node with a lost disk.

**Cause.** Nothing recorded a removal.

**Fix.** A removal sets a field in the map's record, and an addition requires its absence in the same write. A founder that is not in the map was removed too, by any release.
The ids are not part of the map itself, since a node that got its map from an older release would write the list back without them.

**Cost.** One field per removal. The id of an added node that an earlier release removed is still accepted.

**Test.** `test_removed_id_cannot_be_added_again`.
