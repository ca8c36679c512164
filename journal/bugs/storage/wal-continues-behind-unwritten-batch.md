# Without direct I/O, the WAL continues behind a batch that is not on the disk

Found by a model-labelled tester in version 0.2.0.

**How it showed.** On a file system that refuses `O_DIRECT`, a WAL sync failed, and the node restarted and wrote on. After a
modelled power loss its WAL had a gap.

**Cause.** Linux marks pages clean after a failed sync. Recovery read the batch from the page cache, and its own sync wrote
nothing.

**Fix.** Recovery writes the last batch again if it follows the marker, and so was never acknowledged. For a start without a
marker, it also drops the cached pages of each segment before it reads.

**Wrong guesses.** Dropping the pages alone left the reproduction failing. Its model has no such call, and the call is only advice
to the kernel.

**Cost.** After a crash, one batch is written twice. Without direct I/O, recovery reads the WAL from the disk.

**Test.** `SegmentedWalTest.RecoveryWritesUnacknowledgedBatchAgain` and
`PosixWalStartDeathTest.NeedsDurableAncestorsAndUncachedSegments`.
