# A transaction reported a later operation's failure, or one that no state can produce

Found by a model-labelled tester of the protocol, and a review.

**Symptom.** A repeated purchase failed at operation 1, too few coins, although operation 0, the order is new, was false too. Under trades, 9 to 15% of the requests of 0.2.0 failed at a condition that held whenever the earlier one did.
The parallel commit hid the first case unless a decider was named or chosen.
`tests/reproductions/transaction_reports_impossible_failure.py` forces the second with a proxy that delays one vote, and fails on 0.2.0 in five of five rounds.

**Cause.** After a no vote, the decider's operations were never evaluated, and a later failure outranked an earlier part's conflict or timeout. A no vote takes no lock, so the votes are of different instants.

**Fix.** Rule T8: if another shard has an earlier operation, a second transaction locks those operations and evaluates the failed part as its decider. That part ends with `RequireSizeAtMost -1`, so it cannot commit.
Only its failure is reported or stored under an idempotency key, whose other keys are tested after it. If the failure does not repeat, the request is retried as after a conflict. A causal read of several shards reports an unanswered part before any failure.

**Rejected.** Evaluating only the decider's part: the instants still differ. Two contradictory conditions behind a truncated part, as first designed: one condition always fits the limit on operations, and a whole part needs no change of its `skip_count`.

**Cost.** Two more round trips for such a failure, and none for a success or a failed decider. With a named decider and a record that changes at every round trip, four clients completed 3,983 requests in 30 s instead of 18,760, in one run each on a shared machine. No format changes.

**Tests.** `FailureConfirmationTest` and `StrongPathTest.CausalReadReportsNoFailureBehindUnansweredPart` in `tests/client/core/strong_path_test.cc`, and `test_transaction_reports_its_first_failed_operation` in `tests/client/bindings/test_idempotency_keys.py`.
`IdempotencyScenario.ReportsNoFalseConditionWhileKeyIsUnreachable` dropped every strong write, now also the confirmation's. It tests that case and the original one.
