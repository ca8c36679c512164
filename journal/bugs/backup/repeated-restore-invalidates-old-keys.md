# A repeated restore of a backup of 0.2.0 invalidated the keys of 0.1.0

Found by a model-labelled tester: `repeated_restore_invalidates_old_keys.py`.

**How it showed.** After `restore --overwrite`, the repeat of a payment got `Indeterminate`, although the backup had its key and effects.

**Cause.** The load of a version 1 record removed the mark of the invalidation only for a backup without a cluster id. 0.2.0 wrote an id, but had not converted those records.

**Fix.** It does so for the file formats 1 and 2, whose releases never stored such a mark. It has no cost.

**Test.** `test_repeated_restore_keeps_the_older_keys_of_a_backup_of_release_0_2` in `tests/backup/test_restored_keys.py`.
