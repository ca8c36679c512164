# A standby stops for good behind a gap or a pruning

The manual admitted it, and a model-labelled inventory listed it. It has no script.

**How it showed.** Behind the retention, a standby could neither follow nor be promoted. After a gap it had to be created anew.

**Cause.** A later cut would not delete the cells that the standby has.

**Fix.** The applier returns those shards to the stage Claimed, deletes their cells, and loads the last cut. It does so unasked only if no cut can be promoted, since a reload ends the only state that can serve at once. `--reload-after-gap` does not wait for that.

**Cost.** The standby cannot be promoted during the reload.

**Test.** `test_a_standby_that_cannot_follow_is_loaded_again`.
