# Trades starve a trade whose second condition is false

Found by a model-labelled tester of the order of writes.

**Symptom.** With 30 sessions on 4 records and no fault, every valid trade succeeds, but a trade whose seller lacks the item often gets `conflict` after its whole timeout instead of `ConditionFailed`. In release 0.3.0 that needs trades on the same field. Since T9, any fields of the records suffice.

**Cause.** The attempt that confirms a failure (T8) names the failed part as its decider (`plan_confirmation`, src/client/failure_confirmation.cc). If another part has a higher shard, that decider waits only in every fourth retry, and briefly (`TransactionPlanner::plan_attempt`), while the queued prepares keep the record locked. Each confirmation has a new history, so it never falls back to the order of the shards.

**Fix.** The highest shard decides the confirmation, so all parts queue in the order of the shards. The failed condition is inverted, so that its part votes yes and holds its lock while the others are evaluated.
That passed the scenario, but not the script: the inverted part often only reads a field that nobody locks, and `LockIntents` refused such a prepare for as long as writers queued for the record. A prepare that is willing to queue is now exempt, since T3's precedence already protects the writers.

An operation that fails with `InvalidArgument` cannot be inverted, and has [another fix](conflict-replaces-invalid-argument.md).

**Cost.** None measured.

**Test.** `FailingTradeScenario.TradesStarveNoTradeWhoseSecondConditionIsFalse`, `ContentionScenario.WritersOfOtherFieldsStarveNoReadOfSeveralShards`, and `tests/reproductions/trades_starve_trade_with_false_condition.py`.

[Start times](../../protocol/lock-order.md) have since replaced the schedule of retries, the lock intents and the leases of the client.
