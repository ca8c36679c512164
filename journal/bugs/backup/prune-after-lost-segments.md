# After a loss of segments, a pruning deletes needed objects

Open. Found by a model-labelled tester. Script: `prune_after_lost_segments_deletes_needed_objects`.

**How it showed.** After the loss, some cuts named the earlier bases again, and were restorable. A pruning whose first retained cut just preceded them deleted their segments (2 of 2 runs).

**Cause.** The pruning takes its bounds from the first and the last manifest only.

**Direction.** Not tried. A manifest could keep the bases of its predecessor where those are later.
