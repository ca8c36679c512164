# `archive renew` with a wrong clock keeps an erased value

Found by model-labelled testers. Script: `wrong_command_clock_keeps_erased_value_in_archive`.

**How it showed.** With a clock 10 minutes behind and an archiver that was catching up, the segment with the value survived the pruning.

**Cause.** The command waited for a cut after its own clock's time.

**Fix.** The archiver waits until its segments have a marker of every shard that follows the renewal, so no clock is involved. A pruning with a retention still takes the earlier of its own time and the last cut's, since one wrong clock must not delete cuts, but it now fails if it has kept more than 10 s for that reason.

**Cost.** One more marker for each shard. The archivers must be upgraded before the command.

**Test.** The script, in `regressions.txt`, and `test_renewal_erases_what_the_archiver_has_yet_to_read`.
