# A blocked pop hides a pop of another type on the same key

Found by a model-labelled tester. In its script, a `BZPOPMIN` that blocked after a `BLPOP` on its key waited until its timeout, although the key had a member.

**Cause.** `wait_for_item` (src/gateway/blocking_commands.cc) queues the pops by their keys alone, and only the first subscribes. Since a key of another type no longer ends that pop, it keeps its turn.

**Fix.** The queue's name has the type too, and the length of each key, since the joined keys `a` and `b` equaled one key with a line break. This has no cost.

**Test.** `test_blocked_pop_hides_no_item_from_a_different_pop` in `tests/gateway/test_lists.py`.
