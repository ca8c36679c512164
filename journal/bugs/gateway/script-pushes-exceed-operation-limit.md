# A script cannot push more than about 4,000 elements

Found by a model-labelled tester in 0.3.3.

**How it showed.** With 5,000 due jobs, bee-queue ran no delayed job again. Its script moves all of them with one `LPUSH`, and failed at every try.

**Cause.** Each element was one of the request's 4,096 operations.

**Fix.** From cluster version 4 on, a procedure pushes 16 elements with one internal operation, `PushElements`. A request then adds at most 65,536, as many as it may remove. Lua's `unpack` returns at most about 8,000.

| Rejected, and not built | Reason |
|---|---|
| A higher limit on operations | Locks, leases, votes and backup blocks are sized by it, and old nodes enforce it |
| Any number of elements in one operation | It needs another limit per request, and each slice would decode all of them |
| The same operation for a push outside a procedure | Its operations are the fingerprint of its idempotency key |

**Left.** Each call of a script, and each member or field that it writes, still counts. So does each element of a push with one above 512 KiB.

**Test.** `test_script_moves_more_jobs_than_a_request_has_operations` in `tests/gateway/test_lists.py`.
