# No command changes the map while the three nodes with the highest ids are cut off

Found by a model-labelled tester of partitions.

**Symptom.** Nodes 7 to 9 of nine were cut off from the others, but not from the operator. The metadata shard served, yet each `shard transfer` failed with "shard 9 has no reachable leader". With nodes 4 to 6 of six cut off, the change of settings in `restore` failed in the same way. `node drain` and `config set` use the same code.

**Cause.** `MapClient::request_map` (src/cluster/admin/map_client.cc) tries only three contacts, by descending map version and id, so every repeat picks the same three. It does not prefer the leader of the metadata shard.

**Fix.** Before a change, the command asks all nodes for the command count, which only a node that reaches the metadata shard can answer, and tries those first. Trying every node in turn would take minutes in a large cluster whose metadata shard is down.

**Cost.** One more round of calls, of up to 2 s.

**Test.** `tests/reproductions/map_change_asks_only_three_highest_nodes.py`, which CI runs.
