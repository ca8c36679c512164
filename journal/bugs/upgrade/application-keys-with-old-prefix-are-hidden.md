# An application's keys under `idempotency:v1:` are hidden

Found by a model-labelled tester. In `tests/reproductions/application_keys_with_old_prefix_are_hidden.py`, the write of `idempotency:v1:order:77` succeeds, but `KEYS`, `DBSIZE`, `scan`, `export`, `delete-prefix` and `FLUSHALL` skip the key without an error. A backup has it.

**Cause.** `is_scanned_key` (src/wire/key_scan.cc) hides every key with that prefix, also one that `parse_version_1_record_key` rejects. `check_key_writable` accepts such keys, and docs/data-model.md does not reserve them.

**Fix.** A scan hides only the keys that have the whole form of a record of release 0.1, which the manual now reserves.

**Rejected.** Refusing the prefix. Applications may have such keys already.

**Cost.** None.

**Test.** `test_application_key_with_prefix_of_old_idempotency_records_is_scanned`.
