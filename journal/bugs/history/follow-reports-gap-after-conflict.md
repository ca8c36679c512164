# `changes --follow` reports a gap at the end of a conflict

Found by a model-labelled tester in the [fix for disputed values](history-of-outvoted-replica.md), with a script that raced 12 readers against the rebuilds.

**How it showed.** After `shard rebuild` of two replicas had ended a conflict, 3 to 6 of 12 readers printed a gap in place of the writes made during it. The third replica was running, and a later command printed those writes.

**Cause.** A replica in a conflict gives no history, so `ChangeFeed::handle_reply` (src/cluster/change_feed.cc) counts it as tried. If the conflict ends just then, both rebuilt replicas report a gap, and `choose_source` does not query the first one again.

**Fix.** A replica in a conflict lists the shard as withheld, which counts as an outage. A gap is reported only after a pass over the other replicas that began when a majority had reported it, and that had no withheld answer (Y3).
Both halves are needed. With only the second pass, the right replica may still await its verdict. With only the list, a replica that was down before the rebuilds is not asked again.

**The same kind.** A node answers the 17th concurrent query with `overloaded`, which the reader also took for an unreachable replica. That answer is now withheld too.

**Test.** `ChangeFeedTest` runs every order of the three replicas' changes over nine rounds, for each position of the right replica and each leader. It replaces the script, which needed up to six attempts.
