# The documented rolling restart gives subscribers gaps

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/rolling_restart_causes_subscription_gaps.py` shows it.

**Promise.** A subscription continues through a failover without a gap if it resumes within about 5 s, and those entries fit `retained_log_bytes` (docs/changes.md).

**How it showed.** SIGTERM, start and `status --check` for one node after the other, with 500 small writes per second: 40 subscriptions of idle keys got 40 gaps with three nodes, and 28 with five. Each handover took milliseconds. A crash of a leader within about 2 s of another node's restart does the same.

**Cause.** `LogRetention` is only in memory. A restarted replica trims its log (`Replica::trim_log`, src/shard/replica.cc:144) until the next `RetentionNotice`, which a leader sends once per second (src/shard/change_publisher.cc:74). A client's resume index is up to one renewal interval old, so it precedes that replica's log when it becomes the leader (change_publisher.cc:141). `status --check` passes before that window ends.

**Fix.** When the link to a member goes up or down, or the view changes, the leader sends the `RetentionNotice` at once, and advances the resume index of every live stream to its commit index. It also does the latter when it steps down.
The message is a notice for a key to which nobody can subscribe, so clients of 0.3.0 follow it too.

**Rejected.** Retaining the log from a replica's start is not enough: a restart takes less than a renewal interval, and the checkpoint has trimmed the earlier entries.

**Cost.** One small message per stream for each such event.

**Test.** `RestartedSuccessorScenario`.
