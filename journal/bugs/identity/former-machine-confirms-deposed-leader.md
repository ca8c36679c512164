# A former machine confirms the reads of a deposed leader

Found by a model-labelled review of V10, and reproduced in the simulator.

**How it showed.** A node moved to another machine, and helped to replace a leader that was paused. Then it started on its former machine, which had not rebooted. The deposed leader answered a strong read with an overwritten value, and a causal read that went back in time.

**Cause.** A former machine revokes its verification when it logs the view with the later boot id. That precedes any acknowledgement of a new entry, but it answers probes and confirms epochs without logging anything.

**Fix.** A leader counts a follower as unverified if it lacks the committed view, and that view names another boot id. A client counts the answer to a probe only if its sender has the read's view, or the log up to the leader's commit index.

A leader that was paused since before the move needs no further rule. A majority without it has verified the new machine, so its quorum takes a second former machine, and the node that moved last had entered the later term before it moved.

**Failed attempt.** Requiring the read's view alone stopped all strong reads while a view was pending, which `ReplayRuleScenario.RejectsRecordAtUnverifiedWitness` showed. A model-labelled tester then found that a follower
which had missed an election confirmed no read until it had caught up. Appends now tell such a follower that the views name its boot id, and it answers as if it had them.

**Cost.** While a view is pending, a strong read can need a second round of probes, 20 ms later. `Append` has one more field. Clients of earlier releases lack the rule, and with a node of an earlier release a follower must log the view first.

**Test.** `FormerMachineScenario.ConfirmsNoStrongReadOfDeposedLeader` and `ConfirmsNoEpochOfDeposedLeader`.
