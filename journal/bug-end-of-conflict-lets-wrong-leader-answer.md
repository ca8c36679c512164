# An outvoted leader serves the disputed record until it receives its own verdict

Found by a model-labelled tester, with `tests/reproductions/end_of_conflict_lets_wrong_leader_answer.py`.

**How it showed.** The leader had silently changed a balance, and refused it during the conflict. When the third replica returned and outvoted it, it executed increments on the wrong balance. Their effects replaced both right copies.

**Cause.** `ScrubCoordinator::choose_verdict` (src/worker/scrub_coordinator.cc) clears the leader's conflict at once. The leader becomes diverged only when its own verdict arrives, which waits for a WAL sync.

Open.
