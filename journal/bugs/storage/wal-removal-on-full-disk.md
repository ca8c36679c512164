# A node exits if the removal of a WAL segment finds the disk full

Found by a model-labelled tester, with `tests/reproductions/removal_of_wal_segment_exits_on_full_disk.py`.

**How it showed.** One injected ENOSPC from `unlink`, which a copy-on-write file system can return, stopped the node. The record store tolerates the same error.

**Cause.** The calls of `unlink` and `ftruncate` in src/wal/posix/posix_wal.cc exited on every error.

**Fix.** A removal uses the reserve and then waits for space, as a rename does. A failed truncation of the removed file is skipped, since closing it frees the rest. No test injects that second error.

**Left as it is.** By reading, a sole replica still exits if the sync of its directory after the creation of `wal-end` fails for lack of space. A failed sync may have dropped the name, so a mere repeat would not be safe.

**Cost.** None.

**Test.** That script, which CI runs.
