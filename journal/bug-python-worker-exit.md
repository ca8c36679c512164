# A multiprocessing worker exits without waiting for its causal writes

Found by a model-labelled tester. `tests/reproductions/python_worker_exit_hides_lost_write.py` shows it.

**How it showed.** A `multiprocessing.Process` wrote causally and returned without `close()`. It exited at once without a warning, and a crash of the nodes lost the write.

**Cause.** Such a worker ends with `os._exit`, which skips the [exit handlers](bug-python-exit-without-close.md) that close a client.

Open.
