# After `restore --overwrite`, a repeat reported a success whose effects were gone

Found by a model-labelled review of the documented limits.

**Symptom.** A transfer ran after the backup. After the restore, its repeat returned the balances 70 and 130, while the records held 100 and 100.

**Cause.** The restore replaced the players' records, and kept the record of the idempotency key.

**Fix.** Before it loads, `--overwrite` sets the outcome of every existing key to `0`, for which clients and gateways report `Indeterminate`. Loading restores the outcomes that the backup has.
A key of release 0.1 gets such a record too. Each `--partial` command marks only the keys of its own part, or it would undo what another has loaded.

**Rejected.** Deleting the keys: a repeat would apply its effects again to the records that the restore keeps.

**Cost.** One scan and one write of all keys. One new stored value, which release 0.2 reports as `Indeterminate` too.

**Tests.** `test_repeat_of_a_request_that_overwrite_has_replaced_is_indeterminate` in `tests/backup/test_transfers.py`, and
`test_repeat_after_an_overwrite_is_indeterminate` in `tests/gateway/test_idempotency.py`.
