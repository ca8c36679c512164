# A failover executes a removal that exceeds the limit

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/replay_removes_collection_beyond_limit.py` shows it.

**Promise.** One request removes at most 65,536 items per shard, also by deleting or overwriting their field (docs/collections.md).

**How it showed.** A strong `delete_field` on a sorted set of 100,000 members fails with `invalid_argument`. Sent while the shard's leader is paused, it succeeds and deletes the set. With 1,500,000 members and `memory_bytes` of 512 MiB on a busy machine, it took 20 to 28 s, leaders of other shards were deposed too, and a node reached 643 MiB. The documented leaderboard has 10 million members.

**Cause.** Witnesses accept the small request without evaluating it, and `Collection::remove_items` (src/data/collection.cc:131) skips the limit if `is_replay`. The entry is then as large as the collection. By reading, an entry above `max_node_frame_bytes` (1 GiB) could never be replicated, and each later leader would replay it again. `remove_elements` and prefix operations have the same exemption.

**Fix.** The limits of `remove_items` hold in a replay too. The exemption was meant for a write that had completed, but every change of a collection writes its header (Q1).
A fast reply therefore depends on no pending change, and its replay finds the same items.

The same holds for the fields that prefix operations visit and the elements that `remove_elements` searches, whose limit a later review applied to replays too.

**Exempt on purpose.** Two limits count cells on which the result does not depend: recently deleted fields, which differ between replicas, and the fields of a record that is deleted and used again, some of which a lost causal write may have deleted.
A replay that failed at them could lose an acknowledged write. Without them it applies the request whole, with an entry of bounded size (X4), and its client is told so.

**Cost.** None.

**Test.** `CollectionTest.LimitsRemovalInReplay` and `EvaluatorTest.LimitsScannedFieldsInReplay`.
