# A late creation brought back a pruned manifest

**Found by** a model-labelled tester in an [operator's run](../../testing/operator-run-0.4.md), and shown on 0.4.0 by `retried_put_recreates_pruned_cut`. `archive verify` then reported missing objects.

**Cause.** An archiver that was delayed between its test of a number and the creation took a number that a pruning had freed meanwhile.

**Fix.** After a late creation, `SequenceFollower` keeps the object only if no pruning has passed it.

**Test.** `SequenceFollowerTest.LateCreationKeepsItsObjectUnlessThatWasPruned`.
