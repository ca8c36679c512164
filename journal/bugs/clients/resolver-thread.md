# A name lookup without a free thread aborted the process

Found by a model-labelled tester of the clients.

**Symptom.** At a limit on tasks or address space, a client with host names died of an uncaught `std::system_error`. Nodes and gateways have the same resolver.

**Cause.** Each lookup starts a thread on the event loop, without a handler.

**Fix.** The lookup fails, and the connection is retried as after any failure.

**Cost.** None.

**Tests.** `test_request_fails_if_no_thread_can_resolve_a_host_name` in `tests/client/bindings/test_python_lifetimes.py`.
