# Under gevent, a client that the thread pool shares hangs the process

Found by a model-labelled tester. In `tests/reproductions/gevent_thread_pool_hangs_shared_client.py`, a program whose greenlets and threads of gevent's pool use one `Client` hangs for ever, with one thread in `GeventWaiter.notify_arrival`.

**Cause.** Every hub routes all events, so `notify_arrival` (clients/python/tandemkv/_gevent_waiter.py) sets a gevent `Event` on which a greenlet of another thread waits. That call does not return. By reading, `_handle_unswitched_notifications` of gevent 22.10.2 loops for ever if the parent of the waiting greenlet is not a hub, as in the thread pool. Waking each hub through its own `run_callback_threadsafe` would avoid that path.

**Fix.** Each hub has events of its own, and another thread sets them through `run_callback_threadsafe`.

**Cost.** None within one thread.

**Test.** The script, which CI runs.
