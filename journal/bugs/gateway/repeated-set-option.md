# `SET key value EX 10 EX 20` was a syntax error

Found by a model-labelled tester who compared the gateway with Redis.

**Cause.** The parser refused every second deadline option. Redis refuses only a different one.

**Fix.** `SET` and `GETEX` accept a repeat of the same option, and use the last time.

**Cost.** None.

**Test.** `test_only_the_same_deadline_option_can_be_repeated` in `tests/gateway/test_commands.py`.
