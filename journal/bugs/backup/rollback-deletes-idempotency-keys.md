# `restore --prefix`, `delete-prefix` and `import` delete idempotency keys that are in use

Found by a model-labelled tester in 0.3.2, who attacked the fix for [`--overwrite`](overwrite-deletes-reused-idempotency-key.md). The other commands were found by reading, and the tests then showed them.

**How it showed.** After `restore --prefix idempotency:v2:`, the repeat of an increment ran a second time.

**Cause.** These commands may write reserved keys, and only the loader's path for a complete record compared deadlines.

| Command | What it did | Now |
|---|---|---|
| `restore --key` or `--prefix`, `delete-prefix` | Deleted or rolled back the selected keys. `--key` also deleted a shard's fence | Refuses a name that selects only reserved records. Under `idempotency:v1:` it takes only the application's keys |
| `import` | Replaced a key by a line without a deadline or an outcome, or one too large for a request | Refuses that line |
| The loader, for a backup that holds such a record | The same | Keeps a key that has an outcome. A record too large for a request, which only an earlier `import` could create, is still loaded as it is |

Shorter prefixes, such as `i`, never selected these records. 25 gateway commands, with `FLUSHALL` among them, changed none: alone, in blocks and in scripts, in databases 0 and 3.
Records under `tandemkv:redis:` have [a rule of their own](short-prefix-deletes-gateway-databases.md).

**Rejected.** A rollback that compares deadlines. In the backup's own cluster a saved key is unchanged, expired or used again, so it would hardly ever write. `export --backup` and `import` copy keys to another cluster.

**Cost.** No command frees the space of idempotency keys before they expire, or lets a rolled-back request run again with its old key.

**Tests.** `tests/backup/test_reserved_records.py` and `BackupTest.LoaderKeepsAnIdempotencyKeyThatIsInUse`.
`test_load_keeps_an_idempotency_key_that_was_used_again` had deleted a key with `import`, and now takes the earlier use from a second cluster.
