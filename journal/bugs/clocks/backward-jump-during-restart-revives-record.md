# A lone node accepted a backward jump of its clock while it was stopped or paused

Found by a model-labelled tester in the fixes for 0.3.1. A model-labelled review found the case of the pause.

**Symptom.** The only node of a cluster was stopped for 11 s, and its wall clock was set back by 10 s meanwhile. A record was then found 6 s after its deadline, and `status` listed no wrong clock. A paused process did the same.

**Cause.** `estimate_elapsed_time` takes a wall clock that has advanced less than the uptime or the monotonic clock for a forward jump of the latter. Both faults give the same readings, and the node chose the late expiry.

**Fix.** It no longer chooses. It keeps its last consistent readings, and answers no request that depends on the time until the clocks agree again, the kernel reports a synchronized wall clock, or the operator deletes the clock files.
`ClockKeeper` does that at a start, and `ClusterClock` at each request, since one can precede the first tick after a pause. Setting the clock by hand clears the kernel's flag.

**Wrong guess.** That equal readings leave no fix. They exclude a right answer, but one clock is wrong in both cases, so a refusal affects no machine with correct clocks.

**Rejected.** Trusting the uptime: its jump would expire records early, which is a loss.

**Cost.** Without NTP, a forward jump of the monotonic clock or the uptime, which the node had ignored, now needs an operator too. A cluster of several nodes is not affected.

**Tests.** `ClockKeeperTest.RestartsWaitUntilBackwardJumpDuringDowntimeIsCorrected`, `WaitsUntilBackwardJumpDuringPauseIsCorrected` and `RestartWaitsAfterBackwardJumpDuringPause`.
`backward_jump_during_restart_revives_record.py` and `clock_set_back_while_lone_node_is_{stopped,paused}.py` pass. They accept a refusal, and then require the right answer after a correction of the clock.
