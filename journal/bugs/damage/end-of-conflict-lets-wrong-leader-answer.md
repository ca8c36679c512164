# An outvoted leader serves the disputed record until it receives its own verdict

Found by a model-labelled tester, with `tests/reproductions/end_of_conflict_lets_wrong_leader_answer.py`.

**How it showed.** The leader had silently changed a balance, and refused it during the conflict. When the third replica returned and outvoted it, it executed increments on the wrong balance. Their effects replaced both right copies.

**Cause.** `ScrubCoordinator::choose_verdict` cleared the leader's conflict at once. The leader became diverged only when its own verdict arrived, which waits for a WAL sync.

**Fix.** The leader marks itself as diverged when it chooses the verdict, and keeps its conflict if it has given no hash. A follower stores its condition before the end of the conflict, so that no crash leaves it with neither.

**Cost.** None.

**Test.** `DamageScenario.OutvotedLeaderAnswersNothingBeforeItHasItsOwnVerdict`.
