# A transient read error stalls the move of a sole replica

Found by a model-labelled tester, with `tests/reproductions/transient_read_error_stalls_move.py`.

**How it showed.** With `replica_count = 1`, one read of a move's snapshot failed with EIO. `status` kept showing `damaged data`, and the move made no progress.

**Cause.** `ScrubCoordinator::needs_confirmation` (src/worker/scrub_coordinator.cc) starts the scrub that would clear the condition only if two replicas are intact or all members can take part. The target cannot, since it waits for the snapshot. By reading, only the periodic scrub ends that, also for three replicas of which the two running ones have had such an error.

**Fix.** That of [the urgent snapshot](transient-read-error-in-urgent-snapshot.md), with the same cost.

**Test.** `DamageScenario.MovesSoleReplicaAfterTransientReadError`.
