# `max_pending_request_count` counted answered requests

Found by a model-labelled tester of the clients.

**Symptom.** With a limit of 8 and 8 sessions that submit from their callbacks, 792 of 800 writes were `Overloaded`.

**Cause.** The limit was compared with the allocated tasks, which include one whose callback runs and answered indeterminate writes.

**Fix.** It is compared with the unanswered requests.

**Cost.** None.

**Tests.** `PolledClientTest.AnsweredRequestIsNotPending` in `tests/client/runtime/client_test.cc`.
