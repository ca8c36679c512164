# A suspended leader gave a cut an early time

**Found by** a model-labelled tester, with `suspended_leader_backdates_archive_cut.py`.

**Symptom.** After a leader's suspension of 4 s, with `failure_timeout = 10s`, `export --at T` had a write from 3 s after T.

**Cause.** The cut's time came from samples that preceded the suspension.

**Fix (X11).** Once a quorum has moved the leader's time, its cuts carry that [correction](../../protocol/time-corrections.md) for a minute. A time within it selects the last cut before it.

**Cost.** A flag and two times in those Cut entries, at cluster version 5. A selection by time reads up to about 20 more manifests with the default `cut_interval`.

**Not covered.** A leader that commits an early cut, and loses its shard before its next cut. A selection before that next cut is archived. The error is at most the suspension that the leader survived.

**Tests.** `LoggedCutScenario.LaterCutCorrectsTimeOfSuspendedLeader` and `ArchivedLogTest.SelectsNoCutWhoseTimeLaterCutCorrects`.
