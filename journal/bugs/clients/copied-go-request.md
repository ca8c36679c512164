# A copied Go request applied another copy's operations

**Found by** a model-labelled tester, with `copied_go_request_applies_other_operations`: of two purchases from one template, both bought the second item.

**Cause.** Both copies appended into the spare capacity of one array.

| Option | Result |
|---|---|
| Panic on a copy, as `strings.Builder` does, and add `Clone` | Programs that copy would stop |
| Append in place only at the address of the first append | Wrong after `*request = saved`, which has the same address |
| Also require the size of the last append (chosen) | A copy reallocates once. It costs one small allocation per buffer |

**Test.** `checkCopiedRequests` in `checks/checks.go`, for operations and idempotency keys.
