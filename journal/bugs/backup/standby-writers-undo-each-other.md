# Processes of a standby undo each other's progress

Found by a model-labelled tester.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `distant_switchover_never_finishes` | With 400 shards and a round trip of 40 ms, neither cluster served for all 40 s observed | The command read all cursors before it changed any, and the applier changes each every second | It repeats each shard's change alone, with the state that the conflict has returned. A node that has timed out is tried last |
| `two_appliers_never_catch_up` | Two appliers stayed at their cut behind a backlog of 400 MB | A conflict on one shard ended the whole step of either, and each started again at once | A conflict ends only that shard's step. The loser leaves the shard alone while its cursor changes. Steps are limited by their bytes |

In one run each, the switchover then took 12 s, and the appliers 2 s.

**Cost.** A spare applier takes a shard over after a few seconds without a change.

**Tests.** `test_a_promotion_takes_shards_that_changed_since_it_read_them`, `test_two_appliers_of_one_part_pass_a_backlog`.
