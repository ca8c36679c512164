# An asyncio session ran its requests out of order

Found by a model-labelled tester of the clients.

**Symptom.** With `create_task(step)` and then `await reward`, the reward was request 1. A strong read missed its session's write. A task that was cancelled before its start dropped its request, while later ones applied.

**Cause.** The coroutine submitted the request when it started, and a task starts one iteration after it is created.

**Fix.** The method submits, and the coroutine only awaits the reply. An interruption whose coroutine was dropped or has finished is reported by the next call.

**Cost.** A coroutine that is never awaited now has its effect.

**Tests.** `test_asyncio_requests_run_in_the_order_of_their_calls` in `tests/client/bindings/test_python_package.py`, and `test_asyncio_reports_loss_whose_coroutine_never_started` in `test_interruptions.py`.
`test_asyncio_fails_every_task_that_was_created_before_the_error` had expected a coroutine to be numbered at its start; it now expects the order of the calls.
