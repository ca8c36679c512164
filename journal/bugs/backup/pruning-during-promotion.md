# A pruning during a promotion stops both clusters

Open. Found by a model-labelled tester. Script: `pruning_during_promotion_stops_both_clusters`.

**How it showed.** A pruning passed a lagging standby after the promotion's first check. The primary was fenced, every repeat failed, and `standby follow` exited with 0 (2 of 2 runs).

**Cause.** An applier takes shards back from a promotion only behind a gap.

**Direction.** Not tried. It could also reload while no cut is chosen and none can be.
