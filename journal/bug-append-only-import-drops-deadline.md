# The import of an append-only file drops deadlines

Found by a model-labelled tester. In `tests/reproductions/append_only_import_drops_deadline.py`, a counter that was written after its `EXPIRE`, and is imported after its deadline, exists without a deadline. A hash would keep its later fields in the same way.

**Cause.** Redis expires no key while it loads a file. The gateway deletes the key at the passed `PEXPIREAT`, and the later write creates it again. docs/redis-migration.md asks for `BGREWRITEAOF` only if deadlines were extended. It is needed, after the last write, whenever a key has a deadline.

Open.
