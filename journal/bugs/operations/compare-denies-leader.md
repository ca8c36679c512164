# `shard compare` said that a damaged shard had no leader

Seen once by a model-labelled tester ([history-check-0.4](../../testing/history-check-0.4.md)), who left no script.

**Cause,** by reading only. A leader with deferred requests (D7) appends no marker, and the command took any missing marker for a missing leader.

**Fix.** The refusal stays. Its message covers such a leader, and points to `status`, which names the cause. No test checks the wording.
