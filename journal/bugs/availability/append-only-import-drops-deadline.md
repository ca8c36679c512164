# The import of an append-only file drops deadlines

Found by a model-labelled tester. In `tests/reproductions/append_only_import_drops_deadline.py`, a counter that was written after its `EXPIRE`, and is imported after its deadline, exists without a deadline. A hash would keep its later fields in the same way.

**Cause.** Redis expires no key while it loads a file. The gateway deletes the key at the passed `PEXPIREAT`, and the later write creates it again. docs/redis-migration.md asks for `BGREWRITEAOF` only if deadlines were extended. It is needed, after the last write, whenever a key has a deadline.

**Fix.** The procedure always rewrites the file after the last write. Each key's deadline then follows all of its data. The gateway is unchanged, since a running Redis treats a passed deadline in the same way.

**Cost.** The source must still run for the rewrite.

**Test.** The script, which now follows the documented steps. With `--without-rewrite` it shows the old result.
