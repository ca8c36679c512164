# A client with siblings did not wait for its causal writes

Found by a model-labelled tester of the clients and a review.

**Symptom.** Its destructor returned at once with a warning, and a later loss was reported to nobody. So did the last client while a `Session` of a closed sibling existed. Destroying a sibling in another client's callback aborted.

**Cause.** The wait ran the shared event loop, which would have run other clients' callbacks. Siblings were counted by references to their host, and a callback was attributed to the host, not to its client.

**Fix.** The closing client moves to an event loop and a transport of its own for the wait. Open clients and each client's running callbacks are counted. Warnings about credentials go to the oldest open client, not to a destroyed one.

**Rejected.** Keeping the closed client alive on the shared loop: its callbacks would run after its destructor.

**Cost.** A sibling with unconfirmed causal writes opens new connections at its close. After one such wait has timed out, siblings that close before the next poll only warn, or thousands would wait 2 s each.

**Tests.** `SiblingCloseTest` in `tests/client/runtime/client_test.cc`.
