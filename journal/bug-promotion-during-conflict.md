# A learner is promoted before it knows of a conflict

Found by a model-labelled tester, with `tests/reproductions/promotion_during_conflict_serves_wrong_value.py`.

**How it showed.** While replicas differed, a repair or a drain added a voter. It led before the next scrub had ended, and served the wrong value.
If the right replica was down by then, it was removed, and the wrong value stayed.

**Cause.** `change_one_voter` (src/raft/membership.cc) [waits](bug-new-replica-leads-without-conflict.md) only while a disputed voter is absent. Otherwise it promotes a learner at once, which learns of the conflict only from the verdict of a scrub.

Open.
