# After a sparse copy, the reserve file holds no space

Found by a model-labelled tester in version 0.2.0.

**How it showed.** A node that had been copied with `cp --sparse=always` could not start on a full disk.

**Cause.** The file's length counted as allocated space.

**Fix.** A start empties a reserve file with holes, and allocates it again.

**Cost.** None.

**Test.** `DiskSpaceTest.AllocatesReserveFileOfSparseCopy`.
