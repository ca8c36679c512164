# No command changes the map while the three nodes with the highest ids are cut off

Found by a model-labelled tester of partitions.

**Symptom.** Nodes 7 to 9 of nine were cut off from the others, but not from the operator. The metadata shard served, yet each `shard transfer` failed with "shard 9 has no reachable leader". With nodes 4 to 6 of six cut off, the change of settings in `restore` failed in the same way. `node drain` and `config set` use the same code.

**Cause.** `MapClient::request_map` (src/cluster/admin/map_client.cc) tries only three contacts, by descending map version and id, so every repeat picks the same three. It does not prefer the leader of the metadata shard.

**Test.** `tests/reproductions/map_change_asks_only_three_highest_nodes.py`.

**Open.**
