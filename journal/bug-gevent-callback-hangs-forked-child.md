# Under gevent, a client with a callback hangs every forked child

Found by a model-labelled tester. In `tests/reproductions/gevent_callback_hangs_forked_child.py`, a forked child that never uses its parent's client stops after about 1 s, at 100% CPU, and logs about 4 MB of tracebacks per second.

**Cause.** Under gevent the thread of the callbacks is a greenlet, which survives `fork()`. In `Client._deliver_events` (clients/python/tandemkv/blocking_client.py), `_wait_for_event` raises because the client was opened before the fork. `except BaseException` logs that and repeats it without yielding, so no other greenlet runs again.

Open.
