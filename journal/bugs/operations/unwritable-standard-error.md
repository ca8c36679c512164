# Commands aborted if the standard error stream was unwritable

Found by a model-labelled tester of backups.

**Symptom.** `backup FILE 2>/dev/full` and `2>&-` ended with SIGABRT and no backup.

**Cause.** `fmt::print` throws on a failed write, also in the handler that reports exceptions. A closed stream's descriptor could also be reused for a socket or the backup.

**Fix.** Diagnostics ignore write errors. A closed standard descriptor is opened on `/dev/null` in the opposite access mode, so that output to it still fails.

**Cost.** None.

**Test.** `test_commands_need_no_standard_error_stream` in `tests/backup/test_transfers.py`.
