# A node serves while it logs a fatal storage error

Found by a model-labelled tester, by reading.

**How it showed.** In a test whose log stalls, the event loop still ran tasks after another thread had called `exit_on_storage_error`.
A node could so acknowledge causal writes for up to 1 s after a failed write of its WAL, against docs/disk-format.md.

**Cause.** The failing thread waits for the log before it exits, and nothing stopped the loop.

**Fix.** That thread first sets a flag. The loop halts at it before it handles events and before it sends output.

**Cost.** Two loads of the flag per iteration.

**Test.** `EventLoopDeathTest.RunsNothingWhileAStorageErrorIsLogged`.
