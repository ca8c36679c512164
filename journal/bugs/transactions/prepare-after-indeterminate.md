# An indeterminate transaction took effect after a fence

Found by a model-labelled review, and shown by a model-labelled tester: `indeterminate_transaction_passes_flush.py`.

**How it showed.** A keyed payment on two contended records got `INDETERMINATE`. `SESSION FLUSH` succeeded, a read showed no payment, and then the payment committed.

**Cause.** The leading prepare (T12) timed out while the other part was unsent. Its cancellation returned a yes vote, and the client sent the other prepare, with a new `fence_bound`.

**Fix.** R12. Every write and prepare carries a reference to its task's state. `ShardCaller` withholds it once the task has been reported as indeterminate, and asserts that again where it sends.
The withheld part counts as a no vote. A test in the coordinator would have missed the prepares of a confirmation (T8), which an early report of an outage can also precede.

**Cost.** Such a transaction is now resolved as not applied.

**Tests.** `FenceScenario.IndeterminateTransactionSendsNoFurtherPrepare`. Half of the writes of the simulator's fence workload now have an idempotency key, and 1 of 300 seeds reached the rule.
