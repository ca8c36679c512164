# A start on a fresh copy, without a reboot, excludes the original disk for good

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/start_on_copy_without_reboot_destroys_cluster.py` shows it.

**How it showed.** The data directories of a stopped cluster were copied. Each node failed to start on its copy, before it listened, and the copies were deleted.
On the intact originals, `shard vouch` skipped every replica, and no shard served again, also after a reboot.

**Cause.** Without a reboot the copy is Current, so its start keeps the boot id, appends an empty batch and moves the marker (src/wal/segmented_wal.cc:62).
The original then is Old, and knows the marker's boot id. `Worker::recover_replicas` takes that for lost writes (src/worker/worker.cc:128), and stores an exclusion that nothing revokes.

**Fix.** The marker [keeps a position for each WAL directory](vouch-accepts-damaged-wal-end.md), which has the cost. The original has lost nothing of its own, so `shard vouch NODE` accepts it.

**Test.** `PosixWalTest.TellsLostBatchesFromBatchesOfCopy`, and the script.
