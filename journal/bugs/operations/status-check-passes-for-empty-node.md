# `status --check` passes for a node that has just lost its disk

Found by a model-labelled tester in 0.3.1. `tests/reproductions/status_check_passes_for_empty_node.py` shows it.

**How it showed.** A node was stopped, and started at once with an empty directory. A loop of `status --check` passed before the rebuild had begun: in 1 of 49 restarts with an empty directory or runtime directory, and within four rounds if the node's disk needed 30 ms per write.

**Cause.** `FollowerLink` keeps `trust` and `match_index` of the follower's previous boot until its first reply. `is_responsive` holds as soon as the link is up again, if the last reply is at most six times `failure_timeout` old. `add_leader_report` uses only the leader's view, and not the follower's own report, which is absent or excluded.

**Fix.** A voter is also `catching up` if its own report has no verified replica of the shard. Quorums were not affected, since only replies advance them.

**Cost.** None.

**Test.** `ShardStatusTest.TrustsReportOfFollowerThatHasLostItsDisk`.
