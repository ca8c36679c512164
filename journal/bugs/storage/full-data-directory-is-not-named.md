# A start that has no space for `wal-end` blames the WAL's file system

Found by a model-labelled review, and shown on a real node.

**How it showed.** With `replica_count = 1`, `wal/` and `store/` on other volumes, a full data directory and no `wal-end`, the node waited without naming that file.

**Cause.** The end record waits for space like a segment, but only the file systems of `wal/` and `store/` are measured.

**Fix.** The node logs the path and the error before it waits. It continues once there is space, as before.

**Cost.** None.

**Test.** `test_start_names_end_record_that_has_no_space`.
