# A backup during a conflict of replicas stores the disputed value

Found by a model-labelled tester, with `tests/reproductions/backup_during_conflict_stores_disputed_value.py`.

**How it showed.** `status` showed `replicas differ`, and the replica with the right value was down. `backup` exited with 0 and without a warning, and had the wrong value.

**Cause.** `ClusterReader::read_chunk` (src/backup/cluster_reader.cc) accepts one intact replica and its unconfirmed copy if no other is running. `SnapshotService` (src/node/admin/snapshot_service.cc) refused diverged cells, but ignored the conflict.

**Fix.** A replica that knows of a conflict at the marker refuses to be read for a backup or an export. A copy knows of it from its snapshot or from the scrub.

**Cost.** An export of records on which the replicas agree also fails until the conflict has ended.

**Test.** `DamageTest.BackupFailsDuringConflictWhileTheOtherVersionIsAbsent`.
