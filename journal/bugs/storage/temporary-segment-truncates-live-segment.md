# `segment.tmp` is truncated although it is a live segment

Found by a model-labelled tester in version 0.2.0.

**How it showed.** A modelled power loss kept both names of a renamed segment. Creating the next segment erased it, and the node
never started again.

**Cause.** The temporary name was opened with `O_TRUNC`. The old name of a recycled segment could be truncated or recycled in the
same way.

**Fix.** The temporary name is unlinked and then created exclusively. A start unlinks the lower of two segments with one inode.

**Cost.** None.

**Test.** `PosixWalTest.KeepsLiveSegmentWhoseRenameHasLeftItsOldName`.
