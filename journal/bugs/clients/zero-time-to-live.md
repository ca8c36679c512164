# A duration of 0, or one without a unit, deleted a record

**Found by** a model-labelled tester, by porting the recipes from Python, where durations are seconds and 0 is refused.

**How it showed.** In the other languages, `set_expiry` with an unset duration deleted the record. In Go, the constant 60 is 60 ns, which became 1 ms: a login lock or an idempotency key expired at once.

**Fix.** `set_expiry` makes a request with 0 invalid, and the batch interface uses it. Go refuses a time to live below 1 ms. A number in Node has no unit to check, so the recipes now name theirs.
The operation `ExpireAfter` with 0 still deletes, in C, `add_operation` of C++ and Python, and the command line.

**Test.** The conformance suite's invalid requests, and `checkDurations` in `checks/checks.go`, which had required the rounding of 1 ns.
