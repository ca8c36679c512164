# After a split or a mass deletion, backups and key scans failed

Found by a model-labelled tester: `split_beside_large_tag_fails_backups.py` and `mass_deletion_fails_backups.py`.

**How it showed.** With 0.5 ms per disk read, and 300 MB of the other half's records or 450 MB of deleted ones, `backup` failed with "a disk read has not returned within 5 s". After the split, key scans timed out.

**Cause.** A scan of the store returned only with a full chunk. The time for passing over other entries counted against fixed limits, and each retry started at the same key.

**Fix.** A scan pauses after 1 MiB of skipped entries, now including deletions and what they hide. With `KeyRange::may_pause` it returns there.
Scrubs and comparisons then count progress, and a key page can end at that record. A backup's chunk must be equal on all replicas, also of 0.4.0, so the node joins the paused scans.
After 5 s it keeps that progress and has the command repeat the call.

**Cost.** Skipping has the pace of a backup, so that of the script takes about 65 s. A command of 0.4.0 still fails there.

**Left.** Snapshot transfers, and the load of a record whose large collection was deleted, still skip within one read.

**Tests.** `TableStoreTest.ScanThatMayPauseReturnsAmongRecordsOfAnotherShard`, and `tests/backup/test_skipped_records.py` for the contents. The two scripts depend on speed, so CI does not run them.
