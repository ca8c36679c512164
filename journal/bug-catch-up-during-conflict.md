# A replica that catches up from a wrong leader's log outvotes the right one

Found by a model-labelled tester, with `tests/reproductions/catch_up_during_conflict_outvotes_right_replica.py`.

**How it showed.** One follower silently changed a value while the third replica was down. It became the leader, and a scrub reported the conflict.
The third replica was started, as the operator is told to. The next scrub agreed on the wrong value, and the right replica was rebuilt. Version 0.3.1 does the same.

**Cause.** Only a snapshot makes its receiver unconfirmed, or carries the conflict. A replica that takes the disputed entry from the leader's log or WAL stays intact, so `HashTally` (src/common/hash_tally.h) counts it as separate evidence.

Open.
