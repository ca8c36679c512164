# A rollback refused a large collection with a deadline

**Found** by random rollbacks of collections that had grown since the backup. No release has the bug: 0.3.3 ignored this error, which it took for a leader without previews.

**Problem.** `restore --key` and `--prefix`, also with `--dry-run`, always failed with `removing 65537 items from field "" ... exceeds the limit of 65536` if a selected record had a deadline in the backup, and now held a gateway's list, set or sorted set above that size. A season's leaderboard is such a record.

**Cause.** The comparison asks the record's shard whether the backup's deadline has passed, with a preview that sets this deadline and reads the time to live. A deadline needs a record, so the preview first set the field with the empty name. That replaced the collection, item by item.

| Option | Result |
|---|---|
| Preview on another key | Not built. It could need another shard than the selection does |
| Preview a field that no application has | Chosen: `tandemkv:loading:`, the prefix of the loader's fields. The preview no longer visits any item |

A first guess was the loader's test for the deletion limit, but `DeleteRecord` does not count items as removed.

**Test.** `test_rollback_replaces_large_collection_with_deadline` in `tests/backup/test_selection.py` fails without the change.
