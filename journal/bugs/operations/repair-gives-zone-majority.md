# The automatic repair of a lost zone can give one zone a shard's majority

Found by a model-labelled review of the journal. It is no fault, and nothing was changed.

With one of three zones lost, five replicas are 3 and 2 after the repair. Without it they are 2 and 2, or 2 and 1, and the loss of either zone stops the shard as well.
The repair takes no replica from a remaining zone, so no set of further failures leaves fewer replicas than it would have without the repair, and single machines can fail again.

When the zone returns, the replicas move back. Until they have, `status` reports those shards as degraded. A `repair_delay` of 0 avoids that interval, at the price of no repair.

**Test.** `MapChangeTest.RepairOfOneOfThreeZonesTakesNoReplicaFromOthersAndIsUndone`.
