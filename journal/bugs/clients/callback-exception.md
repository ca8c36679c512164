# An exception from a callback stopped a polled client

Found by a model-labelled tester of the clients.

**Symptom.** After a game loop had caught it around `poll_events`, no request was sent or answered, and the destructor never returned.

**Cause.** It unwound through the timer queue and the event loop, which lost their other due work.

**Fix.** Every callback of a polled client runs under a handler. `poll_events` throws the first exception after its iteration, and the others are warnings. A blocking call returns its own reply, and leaves the exception to the next poll.

**Cost.** One allocation per request of a polled client.

**Tests.** `PolledClientTest.ContinuesAfterCallbacksThrow` in `tests/client/runtime/client_test.cc`.
