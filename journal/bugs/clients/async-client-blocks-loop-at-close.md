# Closing an `AsyncClient` blocks its event loop

Found by a model-labelled review.

**How it showed.** While a causal write was unconfirmed, no other task ran during the 2 s for which the close waits.

**Cause.** `__aexit__` called the blocking `close`.

**Fix.** The end of `async with` waits on a thread of its own. `close` is a plain function, which a program may call without a running loop, so it still blocks.

**Failed attempt.** The first version used the loop's default executor. A tester found that the close then waited for its jobs, which may wait for the close.

**Cost.** Other tasks can run before the client is closed.

**Tests.** Those with `async_with` in their names in `tests/client/bindings/test_exit.py`.
