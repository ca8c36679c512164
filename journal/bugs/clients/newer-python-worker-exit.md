# A worker of Python 3.13 still exits without a warning

Found by a model-labelled tester. In `tests/reproductions/newer_python_worker_exit_hides_lost_write.py`, a forked worker exits silently, and its causal write is lost.

**Cause.** Python 3.13 runs the finalizers of `multiprocessing` after it has joined the worker's threads. `os._exit` therefore ends the thread of the [earlier fix](python-worker-exit.md).
With Python 3.11, a fork server's worker registers no finalizer for a client that it opens while it imports the main module (`--forkserver`).

**Fix.** The finalizer closes the clients itself once the main thread has ended, and every forked worker registers it at its start.

**Cost.** None.

**Test.** `test_exit_of_a_worker_warns_for_a_client_that_its_import_opened`. CI has only Python 3.11, so only the script, with `PYTHON_PROGRAM`, shows the first case.
