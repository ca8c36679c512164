# The drain of a node with a slow disk waits for that disk

Found by a model-labelled tester. In `tests/reproductions/drain_waits_for_slow_disk.py`, each read of one of three replicas takes 20 ms more. Draining that node, with one shard of 90 MB, takes more than 100 s. Version 0.3.1 takes 3 s.
With reads that hang, the move waits for the timeout of 27 s. `status` names no cause.

**Cause.** `awaits_confirmation` (src/raft/membership.cc) keeps the learner from being promoted until a scrub has confirmed it.
`ScrubCoordinator::advance_scrub` (src/worker/scrub_coordinator.cc) waits for the hash of every replica that makes progress, also after two intact ones have agreed. A leader runs one scrub at a time, so its other moves wait too.

**Fix.** A scrub omits the source of a move once all others agree, among them two intact replicas. A move does not wait at all while a voter is unfit. That alone did not help the script, whose node stayed fit.

**Cost.** Such a move may remove a voter without a comparison.

**Test.** `SlowHashScenario.MoveDoesNotWaitForItsSource` and `MoveDoesNotWaitForUnfitVoter`.
