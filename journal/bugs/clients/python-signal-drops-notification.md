# An exception from a signal handler drops a notification

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/python_signal_drops_notification.py` shows it.

**Promise.** A subscriber gets every committed write, or a gap (docs/changes.md).

**How it showed.** With a timeout by `SIGALRM` around `take_notification`, a Python subscriber got 13 of 20 notifications and no gap.

**Cause.** `_consume_address` (clients/python/tandemkv/_handles.py:224) removes the address before `consume_notification` converts it, which frees it also after an exception.
The [fix for replies](python-signal.md) does not cover notifications.

**Fix.** An interrupted conversion puts the address back, and a converted notification is kept until no call precedes its return.

**Cost.** None.

**Test.** `test_no_notification_is_lost_wherever_a_signal_handler_raises` in `tests/client/bindings/test_python_lifetimes.py`.
