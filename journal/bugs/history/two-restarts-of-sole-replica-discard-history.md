# Two restarts of a sole replica discard its history

Found by a model-labelled tester, as a gap in a history with `replica_count = 1`. Release 0.3.2 has it too.

**How it showed.** A node restarted, took a write, and restarted again before its next checkpoint. `tandemkv changes` then printed a gap for every write before the last checkpoint. The records were intact.
`tests/reproductions/two_restarts_of_sole_replica_discard_history.py` shows it with default settings and SIGTERM.

**Cause.** `Worker::recover_replicas` moved `wal_index` out of the metadata before it passed that to the checkpointer. `Checkpointer::store_wal_end`, which runs only for sole replicas, then stores the metadata with an empty index. The next start retains no WAL before the cursor.

**Fix.** The checkpointer gets the metadata with its index. That costs nothing.

**Test.** The script, which CI runs.
