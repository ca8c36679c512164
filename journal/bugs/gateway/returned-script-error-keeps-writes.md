# A script replied with an error, and its writes were applied

Found by a model-labelled tester: `script_error_reply_keeps_writes.py`.

**How it showed.** A script debited 30 coins and ended with `return redis.pcall(...)`. The reply was `WRONGTYPE`, which the manual defines as not applied, and the coins were gone. Inside a block, the same script had no effect.

**Cause.** Only a raised error discarded the writes, and a client cannot tell it from a returned one.

**Fix.** A returned error discards them too.

**Cost.** Redis keeps such writes. A script that must keep them has to return another value than an error.

**Test.** `test_script_that_returns_an_error_has_no_effect` in `tests/gateway/test_scripts.py`.
