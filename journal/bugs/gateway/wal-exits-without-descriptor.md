# The WAL exits when the process has no free descriptor

Found by a model-labelled tester, by reading.

**How it showed.** With the limit on open files reached, the opening of the next segment failed with EMFILE, and the process exited as after a storage error. The store's loads can reach a low limit for a moment.

**Cause.** Only the store waited for a descriptor. A read of the WAL also took EMFILE for an unreadable segment.

**Fix.** Both use `open_storage_file`, which waits.

**Cost.** None.

**Test.** `PosixWalTest.WaitsForAFreeDescriptor`.
