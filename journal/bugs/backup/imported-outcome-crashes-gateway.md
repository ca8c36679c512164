# A malformed stored outcome crashes the client that repeats its request

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/imported_outcome_crashes_gateway.py` shows it.

**How it showed.** An exported idempotency record was imported with changed bytes in its field `outcome`. The repeat of its request ended a gateway, and a Python client, with SIGSEGV.

**Cause.** `decode_stored_outcome` (src/client/request_plan.cc:112) passes the stored `operation_indexes` on without comparing them with `plan.operation_count`.
`decode_result` then writes to `reply.results[index]` (src/wire/results.cc:87). `import` does not check the field.

**Fix.** A result for an index beyond the operations of the request, or a stored outcome within one, is malformed. The repeat gets `Indeterminate`.

**Failed attempt.** Testing all stored indexes refused valid outcomes: a confirmed failure (T8) lists one more, which has no result.

**Test.** `test_imported_outcome_with_invalid_indexes_is_an_error` in `tests/gateway/test_idempotency.py`.
