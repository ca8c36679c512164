# A sole replica from before a split lost the child's keys

**Found by** reading, and shown on 0.4.0 by a model-labelled tester's `sole_replica_from_before_split_loses_child`: after the vouch, 9 of 60 keys stayed unavailable.

**Cause.** The disk had no replica of the child, and nothing repeated the split.

**Fix.** The parent repeats the lost split before it serves (SP10 in [shard-split](../../operations/shard-split.md)).

**Test.** `LostSplitScenario`, and the mutations `SP10_*`.
