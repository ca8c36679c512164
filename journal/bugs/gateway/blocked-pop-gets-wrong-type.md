# A blocked pop fails when its key gets another type

Found by a model-labelled tester, from reading.

**How it showed.** A blocked `BLPOP`, `BLMOVE` or `BZPOPMIN` got `WRONGTYPE` when another client stored a string under its key. In Redis it continues to wait.

**Cause.** Each change of the key repeated the pop as if it were new.

**Fix.** Once the command has blocked, a source of another type counts as empty. A destination of another type still fails it. This has no cost.

**Test.** `test_blocked_pop_outlasts_a_key_of_another_type` in `tests/gateway/test_lists.py`.
