# Under contention, `Conflict` replaces `InvalidArgument`

Noted by a model that fixed [the same for false conditions](trades-starve-trade-with-false-condition.md).

**Symptom.** A transaction increments a field that holds text, after an operation on a higher shard. While other transactions queue for both records, it gets `Conflict` at its timeout.

**Cause.** T8 confirms the failure with the failed part as the decider, after it has locked the higher shard. The holder of the lower record's lock then waits for that, so each attempt deadlocks. Unlike a condition, the operation cannot be inverted into a yes vote.

**Fix.** After a conflict, the confirmation first leases (G4) its records up to the failed part's shard, in ascending order. No other transaction can then lock them. The verdict does not depend on the leases.

**Rejected.** A prepare that locks despite its failure would need a feature level, and a rule for its replay.

**Cost.** One more round trip per leased shard, during which other writes to those records wait. If the client crashes, they wait for 500 ms. It needs leaders of 0.3.2.

**Test.** `FailingTradeScenario.TradesStarveNoTradeWithInvalidOperationOnLowerShard`, which fails under the mutation `T8_confirm_without_leases`, and
`tests/reproductions/trades_starve_trade_with_false_condition.py --invalid-argument`.
