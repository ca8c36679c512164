# A repeated `restore` succeeds although shards lack the backup's `strong_only_fields`

Found by a model-labelled tester of partitions.

**Symptom.** Three nodes that share their shards were cut off from the other six. `restore` failed with "the change is committed, but has not reached node 4, 5, 6; repeat the command later". The repeat exited with 0, and causal writes to `coins` then committed on the shards of those nodes.

**Cause.** `restore_strong_only_fields` (src/cli/restore_command.cc) returns early if the map already has the assignments, so it skips the wait in `set_stored_settings`. By reading, the repeat of an interrupted `restore` does the same.

**Fix.** `restore` submits the change even if it is empty, and so waits for its enforcement.

**Cost.** One change of the map in each restore from another cluster that has strong-only fields.

**Test.** `tests/reproductions/repeated_restore_skips_strong_only_fields.py`, which CI runs. A test with a stalled disk instead of the partition failed earlier, at the fences.
