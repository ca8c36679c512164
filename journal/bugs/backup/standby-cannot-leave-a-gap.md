# A standby can neither follow nor be promoted after a gap

A model-labelled tester found three cases in [the reload](standby-stops-for-good.md), before its release.

| Script, which is also the test | How it showed | Cause | Fix |
|---|---|---|---|
| `reload_during_promotion_stops_both_clusters` | The primary was fenced, every promotion failed, and `standby follow` exited with 0 | The promotion took some shards while an applier reloaded others | An applier reloads taken shards once another has passed their gap, since no cut can be chosen then |
| `parts_beside_gap_never_reload` | One part logged that the standby could be promoted, and every promotion failed | It searched a cut for its own shards only | It searches for all shards |
| `reverted_archive_stops_standby_silently` | The applier did nothing and logged no error, also with `--reload-after-gap` | It noticed a gap only directly after its cursor | It also notices one before the cursor |

**Cost.** An applier reads the roles of all shards before it exits, and every 4 s at a gap.
