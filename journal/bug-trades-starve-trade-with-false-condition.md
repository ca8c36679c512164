# Trades starve a trade whose second condition is false

Found by a model-labelled tester of the order of writes.

**Symptom.** With 30 sessions on 4 records and no fault, every valid trade succeeds, but a trade whose seller lacks the item often gets `conflict` after its whole timeout instead of `ConditionFailed`. In release 0.3.0 that needs trades on the same field. Since T9, any fields of the records suffice.

**Cause.** The attempt that confirms a failure (T8) names the failed part as its decider (`plan_confirmation`, src/client/failure_confirmation.cc). If another part has a higher shard, that decider waits only in every fourth retry, and briefly (`TransactionPlanner::plan_attempt`), while the queued prepares keep the record locked. Each confirmation has a new history, so it never falls back to the order of the shards.

**Test.** `tests/reproductions/trades_starve_trade_with_false_condition.py`.

**Open.**
