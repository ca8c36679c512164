# Under gevent, one stalled shard delayed every call, and cancelled replies leaked

Found by a model-labelled tester of the clients.

**Symptom.** With 1,000 greenlets waiting for one shard, a read of another took 4 s. 400 cancelled reads of 1 MiB kept 400 MiB.

**Cause.** Each wait took one of the 10 threads of the hub's pool, as did each subscription. Only the same session's next call took the reply of a cancelled call.

**Fix.** The hub watches the event descriptor while greenlets wait, and routes every event. Without gevent, any call of the client takes the replies of cancelled ones. The slowest read of the reproduction took 0.04 s, and its memory grew by 20 MiB.

**Cost.** None.

**Tests.** `test_greenlets_wait_without_the_thread_pool` and `test_replies_to_cancelled_greenlets_are_freed` in `tests/client/bindings/test_python_lifetimes.py`.
