# Scans and other reads count as writes after a failure

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/failed_read_ends_connection.py` shows it.

**Promise.** A connection runs no other write after a failed write, but its reads run (docs/gateway.md).

**How it showed.** After `HSCAN`, `ZSCAN`, `KEYS`, `SINTER`, `LPOS` or `EVAL_RO` had failed, the next write got `ABORTED`, "an earlier write of this connection failed".
After a failed write, those reads got `ABORTED` too. `GET` behaved as documented.

**Cause.** `translate_command` (src/gateway/command_table.cc:168) sets `has_mutation` for every procedure with a body, and `Connection::queue_plan` and `run_procedure` take that for a write.

**Fix.** A procedure counts as a write only if its command can write.

**Cost.** None.

**Test.** `test_failed_read_does_not_abort_a_write` in `tests/gateway/test_interrupted_pipeline.py`.
