# Failed starts hide a damaged end of the WAL

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/failed_starts_hide_damaged_wal_end.py` shows it.

**How it showed.** The last WAL batch of a follower was damaged, and its metrics port was in use, so each start exited. From the ninth start on, the node no longer reported the damage. A true `shard vouch --all` accepted it, and the shard lost an acknowledged write.

**Cause.** Each recovery appends an empty batch, also after the condition Old (src/wal/segmented_wal.cc:48), but a start that fails at its metrics listener exits before the exclusions are durable. Once the empty batches reach the marker's position, the marker counts as one of other files, and the condition is Unknown.

**Fix.** A recovery that finds the condition Old writes nothing. The batch with the exclusions overwrites the torn tail instead. If that write is torn and completes the old batch, the WAL is as it was written, and nothing was acknowledged in between.

**Rejected.** Storing the exclusions before the metrics listener opens. A kill in that window would have the same effect.

**Cost.** None.

**Test.** `SegmentedWalTest.OldDiskStaysOldUntilItsFirstBatchIsDurable`, which now starts 20 times.
