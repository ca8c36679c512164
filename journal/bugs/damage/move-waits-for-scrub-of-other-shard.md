# A move waits for the periodic scrub of another shard

Found by a model-labelled tester. In `tests/reproductions/move_waits_for_scrub_of_other_shard.py`, a drain begins during periodic scrubs at a low `scrub_bytes_per_second`, and has not ended after 45 s. Version 0.3.1 takes 3 s.

**Cause.** With three voters, a learner is promoted only after a scrub. `ScrubCoordinator::run_timers` (src/worker/scrub_coordinator.cc) starts none while another runs, and a scrub of a shard without a learner keeps its low rate.

**Fix.** A scrub that a move awaits replaces any other.

**Cost.** The other starts again afterwards.

**Test.** `SlowHashScenario.MoveDoesNotWaitForPeriodicScrub`.
