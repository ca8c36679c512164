# `changes --follow` reports a gap at the end of a conflict

Found by a model-labelled tester in the [fix for disputed values](history-of-outvoted-replica.md), with `tests/reproductions/follow_reports_gap_after_conflict.py`.

**How it showed.** After `shard rebuild` of two replicas had ended a conflict, 3 to 6 of 12 readers printed a gap in place of the writes made during it. The third replica was running, and a later command printed those writes.

**Cause.** A replica in a conflict gives no history, so `ChangeFeed::handle_reply` (src/cluster/change_feed.cc) counts it as tried. If the conflict ends just then, both rebuilt replicas report a gap, and `choose_source` does not query the first one again.

Open.
