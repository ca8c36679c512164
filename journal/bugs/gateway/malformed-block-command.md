# A block with a malformed `DISCARD`, `MULTI` or `EXEC` was applied

Found by a model-labelled tester.

**Symptom.** `MULTI`, `SET item sword`, `DISCARD now`, `EXEC` stored the sword. Redis aborts that block.

**Cause.** Only the error of a queued command marked the block, and transaction commands are not queued. `STRONG EXEC` and a `WATCH` without a key had the same fault.

**Fix.** Every error inside a block marks it, except a well-formed nested `MULTI` or `WATCH`, as in Redis. A refused `EXEC` discards the block at once.

**Cost.** None.

**Test.** `test_malformed_transaction_command_aborts_its_block` in `tests/gateway/test_commands.py`.
