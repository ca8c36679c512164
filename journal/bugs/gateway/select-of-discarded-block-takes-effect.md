# SELECT in a block that did not run changes the database

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/select_of_discarded_block_takes_effect.py` shows it.

**Promise.** A block whose `EXEC` replies null or `EXECABORT` applies nothing (docs/gateway.md).

**How it showed.** A block with `SELECT 2` got null after `WATCH`, or `EXECABORT` for a wrong type. The next `FLUSHDB` of the connection, meant for database 1, deleted database 2.

**Cause.** `translate_select` (src/gateway/server_commands.cc) changes the state when the command is queued. `translate_exec` (src/gateway/transaction_commands.cc:83) restores it only after an error in queueing. By reading, a block that gets `TRYAGAIN`, `ABORTED` or the refusal of a plain write has the same fault.

**Fix.** `EXEC` always restores the database, and its plan carries the selected one. The connection translates no further command until that plan is answered, and selects the database only if the reply is the block's array.
No other state of a connection can change in a block.

**Rejected.** Restoring the database at the failure is too late, since the commands behind `EXEC` are already translated with its key prefix.

**Cost.** A pipeline waits for each block that ends in another database than it began.

**Tests.** `test_select_of_a_block_takes_effect_only_if_the_block_runs` and `test_select_of_a_refused_block_has_no_effect`.
