# Python freed a session before the finalizers that used it

Found by a model-labelled tester of the clients.

**Symptom.** A `__del__` or a generator's `finally` in a reference cycle crashed with SIGSEGV when it used a session or closed a client. So did a `copy.copy` that outlived its original.

**Cause.** `weakref.finalize` freed the C object, and the collector runs weak reference callbacks before finalizers.

**Fix.** The handle's `__del__` only creates an owner, which is outside the running collection and frees the object after all of its finalizers. A handle that is used even later raises. A copy of a handle is the handle.

**Cost.** None.

**Tests.** `test_finalizer_uses_session_of_its_reference_cycle` in `tests/client/bindings/test_python_lifetimes.py`.
