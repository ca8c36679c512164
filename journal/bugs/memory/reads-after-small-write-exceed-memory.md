# After a small write, reads keep a whole record in memory

Found by a model-labelled tester of the fixes of memory. Version 0.3.0 has it too.

**How it showed.** One session incremented a counter of a record of 700 MiB, and read its fields one by one. The cache grew to 698 MiB with a limit of 128 MiB, and stayed there on the idle node. Without the increment, the node peaked at 212 MiB.

**Cause, from the code and the metrics.** The reads make the dirty record large, which starts a paced checkpoint. That puts the record into its open batch and pins it until the batch is durable. The batch is too small to be due, and only a sliced request asks for its submission. Loads are admitted meanwhile, however full the cache is.

**Fix.** A checkpoint is no longer paced while it keeps the cache overfull; [the bug of the memory limit](node-exceeds-memory.md) has the details.

**Test.** `LargeValueScenario.PacedCheckpointDoesNotKeepARecordThatReadsFill`, and `tests/reproductions/reads_after_small_write_exceed_memory.py`.
