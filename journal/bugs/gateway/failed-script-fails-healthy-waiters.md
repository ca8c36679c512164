# A failed script fails the scripts that wait for its keys

Found by a model-labelled tester. `tests/reproductions/failed_script_fails_healthy_waiters.py` shows it.

**How it showed.** 13% of the scripts on a counter of a serving shard got `TRYAGAIN`, and lost their connection, while other scripts used that counter and a shard that was down. An idempotency key on that shard had the same effect.

**Cause.** A command that failed for an unavailable shard failed every waiter of each of its keys, so that they would not take one timeout after another.

**Fix.** No waiter fails with it. After a failure that took 250 ms or more, [the next waiters](released-scripts-conflict.md) run without a turn. Failures are faster once the outage is known (H6), and then the queue stays.

**Cost.** A waiter that does need the shard takes a timeout of its own. At the start of an outage, the others wait for the one failing command.

**Test.** `test_failed_script_fails_none_that_waits_for_its_turn` in `tests/gateway/test_contention.py`.
