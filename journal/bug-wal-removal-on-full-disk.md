# A node exits if the removal of a WAL segment finds the disk full

Found by a model-labelled tester, with `tests/reproductions/removal_of_wal_segment_exits_on_full_disk.py`.

**How it showed.** One injected ENOSPC from `unlink`, which a copy-on-write file system can return, stopped the node. The record store tolerates the same error.

**Cause.** `remove_name` and `SegmentFile::remove_gradually` (src/wal/posix/posix_wal.cc) exit on every error. By reading, so does the sync of the directory after the creation of `wal-end`.

Open.
