# Taking a dead founder out of the file stopped the empty nodes

Found by a model-labelled tester who rehearsed a disaster recovery.

**Symptom.** `cluster create` failed for a founder that was gone. After the documented remedy, every other node refused to start, although no cluster existed.

**Cause.** A directory was bound to the placement hash from its first start.

**Fix.** A directory takes the new hash if it has a disk id, no cluster map, and no replica with a term or with trust. The last condition covers an interrupted join and an unreadable map.
The manual and the error say to restart the nodes. `name`, `shard_count` and the node id stay bound to the directory.

**Cost.** None.

**Test.** `test_only_nodes_without_a_cluster_accept_other_founders` in `tests/identity/test_configuration_changes.py`.
