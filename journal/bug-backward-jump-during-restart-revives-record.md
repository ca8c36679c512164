# A lone node accepts a backward jump of its clock while it is stopped

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/backward_jump_during_restart_revives_record.py` shows it.

**Symptom.** The only node of a cluster is stopped for 11 s, and its wall clock is set back by 10 s meanwhile. A record is then found 6 s after its deadline, and `status` lists no wrong clock.

**Cause.** `estimate_elapsed_time` takes a wall clock that has advanced less than the uptime for a jump of the uptime. So a backward jump is ignored only if it exceeds the downtime.

Open.
