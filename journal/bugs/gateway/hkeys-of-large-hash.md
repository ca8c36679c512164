# `HKEYS` failed on a hash above 32 MiB

Found by a model-labelled tester of the gateway.

**Cause.** The command read every value with its name, so it exceeded the limit of a reply.

**Fix.** `GetPrefix` has a mode without values. It is an extreme value of the operation's unused integer, so a node of 0.2.0 still answers as before.

**Cost.** None.

**Test.** `test_names_of_a_hash_that_exceeds_a_reply_can_be_read` in `tests/gateway/test_memory.py`.
