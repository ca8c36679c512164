# During a split, the gateway applied part of a preview

Found by model-labelled testers: `aborted_block_applies_in_part_after_split.py`, `keyed_block_applies_twice_during_split.py` and `merged_keyed_write_applies_twice_during_split.py`.

**How it showed.** Without a fault, a block that got `EXECABORT` had paid the seller, and 34 of 800 keyed blocks changed a record twice.

**Cause.** The gateway chose one `Preview` operation per shard, and divided the request later, by a newer table. The part without one ran as a strong write.

**Fix.** The gateway's splitter is gone, and [the client's planner divides every request](../../protocol/request-parts.md). No cost was found, and no format changes.

**Tests.** The first script, and `SplitClientScenario.PreviewThatSplitDividesHasNoEffect` and `UnlockedReadAppliesOperationLimitToEachPart`.
