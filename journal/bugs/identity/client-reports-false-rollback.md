# A client reported a rollback of the cluster during an election

Found by the simulator, with seed 8401398 in versions 0.3.1 and 0.3.2.

**Symptom.** After several failovers, every request of a client failed for ever with `the cluster was replaced by an earlier copy of itself`. No acknowledged write was missing.

**Cause.** A ShardInfo names the last view in the sender's log, committed or not. The client had a view of term 6 from its leader, which lost it before any other replica stored it.
The leader of term 8 appends its own view only after the replay. Until then all five voters named that leader in a view of term 5, which [rule N6](client-of-copied-cluster.md) took for a rollback.

**Fix.** A report of a later term than that of the client's view restarts the detection. Such a leader's first view is later than the client's anyway, so it showed a true rollback only during its replay.
The leader must also be among the reporters. A leading learner is no voter, and can be the only replica with its view.

**Wrong guess.** That the replicas report their committed view. They report the last one, and the fault was in the view that the client had kept.

**Cost.** None.

**Tests.** `ElectionRuleScenario.ClientReportsNoRollbackBeforeFirstViewOfLaterTerm`, which catches the mutation `N6_later_term_counts_as_rollback`.
`RollbackTest.IgnoresEarlierViewInLaterTerm` and `RollbackTest.WaitsWhileLeadingLearnerMayHaveTheKnownView`.
