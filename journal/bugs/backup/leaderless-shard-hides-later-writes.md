# One leaderless shard makes the writes of all others unrestorable

Found by model-labelled testers. Script: `leaderless_shard_makes_other_writes_unrestorable`.

**How it showed.** After the loss of the cluster, `--at latest` had 0 of 257 acknowledged and archived writes, without a warning.

**Cause.** Readers used only whole cuts.

**Fix.** `latest` warns, and `--allow-incomplete` reads each shard to the end of its archived log, and names those that end earlier. A promotion still takes a whole cut.

**Cost.** A new option.

**Test.** `test_allow_incomplete_restores_the_writes_after_the_last_cut`.
