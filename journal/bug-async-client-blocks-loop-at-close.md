# Closing an `AsyncClient` blocks its event loop

Found by a model-labelled review.

**How it showed.** While a causal write was unconfirmed, no other task ran during the 2 s for which the close waits.

**Cause.** `__aexit__` called the blocking `close`.

**Fix.** The end of `async with` waits on a thread of the loop's executor. `close` is a plain function, which a program may call without a running loop, so it still blocks.

**Cost.** Other tasks can run before the client is closed.

**Test.** `test_event_loop_runs_while_async_with_waits_for_causal_writes` in `tests/client/bindings/test_exit.py`.
