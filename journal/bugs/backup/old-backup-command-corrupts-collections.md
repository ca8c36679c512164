# The backup command of 0.2.0 saves collections as wrong fields, and reports success

Found by a model-labelled tester of the operator's tools.

**Symptom.** On nodes of 0.3.0, the old `backup` exits with 0 if no new transaction is in its cut. `verify-backup` and `restore` accept the file.
Each set, sorted set and numbered list comes back as a byte string with its header, and its items and tree nodes as additional fields.

**Cause.** The old exporter takes every cell from `'f'` on for a field. `SnapshotService::read_cells` serves it, although the absence of `is_hash_only` identifies it.

**Reproduction.** `tests/reproductions/old_backup_command_corrupts_collections.py`.

**Fix.** A node refuses that command's reads once the shard can hold collections. Testing each chunk for a collection would have missed those in the effects of locked transactions.

**Cost.** `backup` and `scan` of 0.2.0 fail once all nodes of a shard are upgraded, even if no collection exists.

**Test.** `StatusTest.RefusesTheBackupCommandOfRelease02`.

**Since 0.4.0.** Programs of 0.2.0 no longer run beside later ones ([the cluster version](../../operations/cluster-version.md)), so the script is deleted. Commit `3fa47af` has it.
