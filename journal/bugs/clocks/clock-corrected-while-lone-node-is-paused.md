# A lone node refuses a clock that was corrected during a pause

Found by a model-labelled tester in the [fix for backward jumps](backward-jump-during-restart-revives-record.md). `tests/reproductions/clock_corrected_while_lone_node_is_paused.py` shows it.

**Symptom.** The wall clock was 3 s ahead, which the node ignored. It was corrected during a pause of 4 s, without NTP. Requests that depend on the time then failed, and `status` asked for a correction.

**Cause.** `ClusterClock::is_elapsed_time_ambiguous` compared with the last reading of the wall clock, even if that was known to be wrong. `ClockKeeper::continue_stored_time` makes that exception at a start.

**Failed attempt.** A wall clock that agreed again with the steady time, as the monotonic clock continued it, confirmed that clock. [Equal jumps of both clocks](equal-clock-jumps-of-lone-node.md) give the same readings, and then expired records early.
That loss is worse than a refusal, so the change was undone.

**Fix.** The node cannot tell the two cases apart without NTP, but the monotonic clock is an upper bound in both. So it serves every record whose deadline is beyond that bound.
A request that needs the present itself, to set a time to live, is still refused until `tandemkv clock confirm`, which the error names (`lone_node_sets_no_deadline_after_correction.py`). The uptime is no third opinion here, since it is the monotonic clock plus the suspensions.

**Tests.** `SingleNodeClockTest.KeepsUpperBoundWhileEitherClockMayHaveJumped`, and the script, which CI runs.
