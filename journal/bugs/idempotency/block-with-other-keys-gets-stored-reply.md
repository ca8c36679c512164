# A block with other idempotency keys gets the reply of an applied one

Found by a model-labelled tester. Release 0.3.2 has it too.

**How it showed.** A block credited the payments 1 and 2, of equal amounts and with a key each. A second block credited the payments 1 and 3. It got the successful reply of the first, and payment 3 was never credited.
That needs `WATCH`, a script or a command that runs like one. Any other block gets `DUPLICATE`. `tests/reproductions/block_with_other_keys_gets_stored_reply.py` shows it.

**Cause.** `add_block_procedure` leaves the idempotency keys out of the block's fingerprint, unlike `compute_fingerprint` of the client library. So `find_stored_reply` takes equal commands with one common key for a repeat.
The fingerprint is a stored format, so a fix must keep it for repeats across an upgrade.

**Fix.** The first of several keys also stores a hash of their list, which a repeat must match. The record of a single key, or of an earlier release, has none; a block with several keys is then a repeat only if all of them are in use.

**Cost.** One more field in such a record, which earlier gateways ignore. For a block that an earlier gateway applied, a repeat gets `DUPLICATE` once any of its keys has expired.

**Test.** `test_block_with_other_keys_is_no_repeat` in `tests/gateway/test_idempotency.py`.
