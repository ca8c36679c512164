# A failed script fails the scripts that wait for its keys

Found by a model-labelled tester. In `tests/reproductions/failed_script_fails_healthy_waiters.py`, 13% of the scripts on a counter of a serving shard get `TRYAGAIN`, and lose their connection, while other scripts use that counter and a shard that is down. An idempotency key on that shard has the same effect.

**Cause.** `run_transaction` (src/gateway/transaction.cc) calls `KeyQueues::Entry::fail_waiters` (src/gateway/procedure.cc), which fails every waiter of every key of the command, whichever shard has failed.

Open.
