# A multiprocessing worker exits without waiting for its causal writes

Found by a model-labelled tester. `tests/reproductions/python_worker_exit_hides_lost_write.py` shows it.

**How it showed.** A `multiprocessing.Process` wrote causally and returned without `close()`. It exited at once without a warning, and a crash of the nodes lost the write.

**Cause.** Such a worker ends with `os._exit`, which skips the [exit handlers](python-exit-without-close.md) that close a client.

**Fix.** A finalizer of `multiprocessing` starts a thread, which waits for the worker's other threads and then closes its clients. Closing in the finalizer itself would fail the writes of those threads.

**Test.** `test_exit_of_a_forked_worker_warns_of_unconfirmed_writes` in `tests/client/bindings/test_exit.py`.
