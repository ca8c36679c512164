# A subscriber saw a sum that no read could return

Known since `add_to_field` was built, and shown by a model-labelled tester's `subscriber_gets_impossible_sum.py`: a balance that alternated between 0 and 100 was notified as -100.

**Cause.** Decisions reach a shard in any order, and each change had the sum so far.

| Option | Result |
|---|---|
| Apply the decisions in the order of their prepares | Not built. It deadlocks with exclusive locks, and parallel prepares do not arrive in the serial order |
| Publish the sum of the last moment without undecided additions | Not built. A hot counter has no such moment |
| Always publish the amount | Not built. It adds bytes to every addition, and breaks subscribers that were always right |
| Publish the amount only while another addition to the field is undecided | **Chosen** (T13). Otherwise the sum is what a read returns |

**Cost.** Subscribers of such a field must handle the kind `Add`. The entry's detail repeats the key, field and amount, from cluster version 5 on.
Clients of 0.4.0 fail on an unknown kind, so on the wire it is a `Set` with an amount, and they still see the sum.

**Test.** `AdditionScenario.NotifiesAmountsWhileAnotherAdditionIsUndecided`.
