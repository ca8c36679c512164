# An exception from a signal handler disabled a Python session

Found by a model-labelled tester of the clients.

**Symptom.** After Ctrl-C or a `SIGALRM` deadline at the arrival of an interrupting reply, every later request of the session failed: 79 of 3,000 sessions.

**Cause.** The exception dropped the only copy of the reply, so it was never acknowledged.

**Fix.** An event is freed only after it is stored in its call, and a routing that was interrupted is repeated. An interruption counts as delivered by statements directly before the `raise`, between which CPython runs no handler. The next submission acknowledges it.

**Cost.** A few more Python calls per request; not measured.

**Tests.** `test_loss_is_reported_once_wherever_a_signal_handler_raises` in `tests/client/bindings/test_interruptions.py` raises at every call and return of one flush.
