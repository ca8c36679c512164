# Under gevent, a client with a callback hangs every forked child

Found by a model-labelled tester. In `tests/reproductions/gevent_callback_hangs_forked_child.py`, a forked child that never uses its parent's client stops after about 1 s, at 100% CPU, and logs about 4 MB of tracebacks per second.

**Cause.** Under gevent the thread of the callbacks is a greenlet, which survives `fork()`. In `Client._deliver_events` (clients/python/tandemkv/blocking_client.py), `_wait_for_event` raises because the client was opened before the fork. `except BaseException` logs that and repeats it without yielding, so no other greenlet runs again.

**Fix.** In a child, the greenlet of the callbacks stops delivering, and the hub's watcher ends its waits instead of taking the parent's events.

**Failed attempt.** Letting that greenlet end logged a `KeyError` of `threading` in each child. It now waits for ever.

**Cost.** None.

**Test.** The script, which CI runs. Its alarm only detects the hang, and was raised from 10 to 40 s for that.
