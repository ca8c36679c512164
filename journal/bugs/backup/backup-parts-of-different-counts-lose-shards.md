# Backup parts of different counts pass as a complete backup

Found by a model-labelled tester in 0.3.1. `tests/reproductions/backup_parts_of_different_counts_lose_shards.py` shows it.

**How it showed.** `backup --part 1/2` and `backup --part 2/4` with one name both succeeded. `verify-backup` and `restore` accepted the two files without `--partial`, and the new cluster had 153 of 200 records.

**Cause.** The shared cut does not hold the count of part 1, so `join_cut` accepts any. `BackupReader::open_files` does not compare the counts either, and `check_complete` tests only the first COUNT shards, with the count of the first file. `list_shards` then skips the shards that no file has.

**Fix.** The shared cut has the count of part 1, and a part with another count fails before it reads a shard. Readers refuse files with different counts, which covers existing files and a part 1 of an earlier release.

**Cost.** One more member in the shared cut, which earlier programs ignore. Existing parts of mixed counts that do cover all shards restore only one by one, with `--partial`.

**Tests.** `test_parts_with_different_counts_form_no_backup` and `test_readers_refuse_parts_with_different_counts`.
