# A subscriber saw a sum that no read could return

**Open.** Known since `add_to_field` was built, and shown by a model-labelled tester's `subscriber_gets_impossible_sum.py`: a balance that alternated between 0 and 100 was notified as -100.

**Cause.** Decisions reach a shard in any order, and each change had the sum so far.

| Option | Result |
|---|---|
| Apply the decisions in the order of their prepares | Not built. It deadlocks with exclusive locks, and parallel prepares do not arrive in the serial order |
| Publish the sum of the last moment without undecided additions | Not built. A hot counter has no such moment |
| Always publish the amount | Not built. It adds bytes to every addition, and breaks subscribers that were always right |
| Publish the amount only while another addition to the field is undecided | Built in `783ebfd2`, and undone |

**Why the amounts were worse.** A model-labelled tester followed the manual: read the record after `subscribed` or `gap`, and then apply the changes. The read already has some of the additions that then arrive, and an amount, unlike a sum, counts twice.
With eight writers and no fault, 1,719 of 3,344 new subscriptions had too high a value (`read_after_subscription_counts_addition_twice`). A reply has no log index by which a program could skip them.

**Left to try.** Amounts together with an index in replies, or with the sums in `subscribed` and `gap`. Or a `gap` in place of such a sum. Archivers of 0.4.0 abort on a new field in an entry's detail, so the amounts need another position there.

**Test.** The script is an expected failure.
