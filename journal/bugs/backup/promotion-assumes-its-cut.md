# A promotion takes a cut that it cannot reach, or that the standby has passed

Found by model-labelled testers.

| Script | How it showed | Cause |
|---|---|---|
| `promotion_from_archive_copy_splits_trades` | Exit status 0, with lost and duplicated items | A killed applier had sent batches with its old cursor, so an earlier cut of a copy was accepted |
| `damaged_segment_stops_both_clusters` | The primary was fenced, and no repeat could finish | Only the segments' indexes were read before the fence and the choice |
| `standby_of_incomplete_copy_cannot_be_promoted` | Every promotion failed | Only the last manifest was accepted, and it had arrived before its segment |

**Fix.** Each batch stores the cut of its step as `target_number`, and no earlier cut can be chosen. An applier therefore reads a whole step before it sends any of it. With several parts, it also reads the indexes of the other parts' segments.
A promotion reads all entries and the locks of a cut before the fence, and searches for the last complete one. An error after the fence names the commands that complete or undo the promotion.

**Cost.** An applier buffers up to 128 MiB, and reads a larger step twice. A promotion reads its backlog twice. Programs of 0.4.0 cannot read the new cursor, and a cursor of 0.4.0 permits no earlier cut than the last before a gap.

**Left.** With several appliers, a changed bit in one shard's block stops only the parts that need it. The others pass that cut, and every promotion is then refused before the fence. Reading all blocks would multiply each applier's download by the part count.

**Tests.** `test_no_part_passes_a_cut_whose_segment_another_part_lacks`, `test_a_promotion_takes_the_last_complete_cut`, `test_a_promotion_takes_no_cut_before_an_effect_that_a_shard_has`.
