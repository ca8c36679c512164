# The reserve held no space where `fallocate` allocates none

Found by a model-labelled tester, with a preloaded `posix_fallocate` that only extends the file, as OpenZFS does.

**Cause.** The node trusted the call's success. On a disk that another program had filled, truncating the reserve freed nothing, and the node served no request.

**Fix.** If `st_blocks` shows holes after the call, the node writes random bytes, since such file systems also compress zeros. A warning alone would have left the outage.

**Cost.** None where `fallocate` works. Elsewhere the first start writes the whole reserve. A file system's snapshot can still keep the released blocks. No real OpenZFS was tried.

**Test.** `DiskSpaceTest.WritesReserveFileIfFallocateAllocatesNothing`.
