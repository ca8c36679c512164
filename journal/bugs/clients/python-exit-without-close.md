# A Python program exits without waiting for its causal writes

Found by a model-labelled tester of the clients, from reading.

**How it showed.** A program wrote causally and ended without `close()`. With its node paused, it exited at once and printed nothing. A callback such as `lambda *loss: report(*loss)` with an `async def report` also hid every loss.

**Cause.** Only `close` waits, and the package's exit handler [could not close](loss-reports-dropped.md), because later exit handlers and finalizers still write. Only a callback that is itself an `async def` was refused.

**Fix.** The exit handler registers each open client with `tandemkv_close_client_at_exit`, which closes it in the C library's `exit`, after the interpreter has ended, and prints the warnings that no callback can get any more.
If a callback returns a coroutine, its event goes to standard error.

**Rejected.** Registering `tandemkv_free_client`: daemon threads may still wait in the client.

**Cost.** During an outage, the exit takes up to 2 s for each client with unconfirmed writes. `os._exit` and signals still do not wait.

**Tests.** `test_exit_without_close_warns_of_unconfirmed_writes` and `test_callback_that_returns_a_coroutine_hides_no_loss` in `tests/client/bindings/test_exit.py`.
