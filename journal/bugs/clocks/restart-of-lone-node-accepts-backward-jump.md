# A restart makes the only node accept a backward jump of its clock

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/restart_of_lone_node_accepts_backward_jump.py` shows it.

**How it showed.** The wall clock was set back by 15 s. After a restart 17 s later, a record was found 3 s after its deadline.

**Cause.** `ClockKeeper` stops writing its file while the wall clock is wrong. At the restart, `estimate_elapsed_time` takes the smaller advance of the wall clock for a jump of the uptime.

**Fix.** The file also has the wall time, and is written while that is wrong. A suspension that the running node has ignored is added to the stored time.

**Test.** `ClockKeeperTest.RestartIgnoresBackwardJumpThatIsOlderThanItsSize`.
