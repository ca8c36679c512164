# One invalid write blocked every later change of the cluster map

Left by [an earlier fix](invalid-map-aborts-nodes.md), and shown by a model-labelled tester: `invalid_map_record_blocks_all_changes.py`.

**How it showed.** After one handwritten frame with an operator's rights, `config set`, `node drain` and `shard split` failed, also after a restart.

**Cause.** The metadata shard accepted any write of an operator, and each change of the map starts by reading that record.

**Fix.** Only nodes may write to the metadata shard. Without TLS every connection has those rights, so nodes also validate each write to the map's record: its parts must decode, and their versions must agree.

**Left.** No command repairs a record that a node of 0.4.0 has accepted. Overwriting it with one node's map was rejected, since that map can lack a committed split or move.

**Cost.** Each voter decodes the layout once more per change of the map.

**Tests.** `InvalidMapScenario.NodesRefuseWriteThatWouldBlockLaterChanges` and `AuthorizationTest.OnlyNodesWriteToMetadataShard`. `NodesServeWithTheirLastMap` now bypasses the validation to store its records.
