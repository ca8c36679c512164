# The WAL destroys a hard-linked copy

Found by a model-labelled tester, by reading.

**How it showed.** After `cp -al` of a stopped node's WAL, the node's next checkpoints left the copy without its batches.

**Cause.** A released segment is renamed and overwritten, or truncated in steps. Both change the file behind every other name. The store already tested the link count.

**Fix.** A released segment with another name is only unlinked, and a new file takes its place. Segments that were still being filled stay shared, so the copy can gain later batches.

**Cost.** One `fstat` per released segment.

**Test.** `PosixWalTest.LeavesReleasedSegmentsToTheirOtherHardLinks`.
