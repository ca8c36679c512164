# A lone node adopts the correction of its clock as a backward jump

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/clock_correction_during_restart_revives_record.py` shows it.

**Symptom.** The wall clock of a cluster's only node is 10 s ahead. The operator stops the node, corrects the clock, and starts it 11 s later. The cluster time is then 10 s behind, and a record is found 6 s after its deadline.

**Cause.** Since [the fix for an old backward jump](restart-of-lone-node-accepts-backward-jump.md), the `.clock` file has the wrong wall time. The wall clock then advances less than the uptime, which `estimate_elapsed_time` takes for a jump of the uptime.

**Fix.** If the stored wall time was wrong, only the uptime counts.

**Test.** `ClockKeeperTest.RestartIgnoresCorrectionOfWallClockDuringDowntime`.
