# An application's keys under `idempotency:v1:` are hidden

Found by a model-labelled tester. In `tests/reproductions/application_keys_with_old_prefix_are_hidden.py`, the write of `idempotency:v1:order:77` succeeds, but `KEYS`, `DBSIZE`, `scan`, `export`, `delete-prefix` and `FLUSHALL` skip the key without an error. A backup has it.

**Cause.** `is_scanned_key` (src/wire/key_scan.cc) hides every key with that prefix, also one that `parse_version_1_record_key` rejects. `check_key_writable` accepts such keys, and docs/data-model.md does not reserve them.

Open.
