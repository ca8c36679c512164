# A request in an exit handler stored a corrupt value, or crashed

Found by a model-labelled tester of the clients.

**Symptom.** 7 of 18 programs that wrote from an `atexit` handler or a static destructor crashed or stored wrong bytes. With TLS, a global `Client` that needed a connection at exit aborted, and its loss report was never made.

**Cause.** `exit` destroys the thread's `thread_local` objects first, among them the encoder's buffer and the C API's two strings. OpenSSL registers its cleanup at its first use, so that ran before older handlers.

**Fix.** The encoder uses a local buffer. The C API keeps its strings under pthread keys, which `exit` does not destroy. A constructor of the library initializes OpenSSL without its exit handler.
If the program had initialized OpenSSL before it loaded the library, a connection after the cleanup fails instead of aborting.

**Rejected.** Disabling the handler in `open_cluster`: any earlier use of OpenSSL by the program would already have registered it.

**Cost.** One allocation per operation that is added to a request. A program that links the library can no longer call `CRYPTO_set_mem_functions` in `main`.

**Tests.** `test_c_program_writes_in_exit_handler` in `tests/client/bindings/test_exit.py`, with and without TLS.
