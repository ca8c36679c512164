# A replica that the conversion could not read counts as intact

Found by a model-labelled tester in version 0.2.0.

**How it showed.** The node logged "cannot convert shard", and `status --check` passed until something read the replica.

**Cause.** The conversion listed a table without a file, but only a failed read marks a replica.

**Fix.** A start reports each listed table that has no file as damage of its replica.

**Cost.** One listing of `store/` per start.

**Test.** `test_missing_table_is_repaired_without_a_read` in `tests/identity/test_wrong_files.py`.
