# Reports of lost causal writes were dropped

Found by a model-labelled tester of the clients.

**Symptom.** A Python client with only `on_resolved` reported no loss. `close` returned before slow callbacks had run, and the exit discarded the rest. `tandemkv_export_token` returned `RolledBack` without `lost_writes`.

**Cause.** The native client counts a queued event as a report, but Python ignored it without a callback, waited 2 s for all callbacks together, and lost its thread at a `SystemExit`. The C export went through a C++ form that returns only a status.

**Fix.** Without `on_lost_writes`, the event is a warning. `close` and an exit handler wait while callbacks make progress, and print what remains behind one that takes 2 s. `AsyncClient.close` runs the callbacks itself,
and both clients refuse an `async def` callback, which nothing awaited. `tandemkv_free_client` prints untaken losses and warnings. The C export uses the new `Session::execute_export_request`.

**Rejected.** An unlimited wait: a callback may need a lock that the caller of `close` holds. Closing clients at exit: later exit handlers and finalizers still write.

**Cost.** `close` takes as long as the callbacks.

**Tests.** `tests/client/bindings/test_exit.py`.
