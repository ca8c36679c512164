# `GETEX PERSIST` without a deadline counts as a write

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/getex_persist_counts_as_write.py` shows it.

**How it showed.** The command changed nothing, and the `EXEC` of a connection that watched the key replied null.

**Cause.** `translate_getex` (src/gateway/string_commands.cc:142) removes the deadline unconditionally, unlike `PERSIST`.

**Fix.** It removes only a deadline that exists, at the cost of one operation. `test_deletion_of_an_absent_key_does_not_abort` in `tests/gateway/test_watch.py` shows it.
