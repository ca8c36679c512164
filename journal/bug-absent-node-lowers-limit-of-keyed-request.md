# While a node is down, a large keyed request fails for good

Found by a model-labelled tester of the fix for the size of keyed requests.

**How it showed.** Two of three nodes of one release restarted while the third was down. A keyed request that wrote 15 MiB and read 3 MiB from another shard got `invalid_argument`. Its repeats got the same after the third node had returned.

**Cause.** `RaftState::get_common_feature_level` forgets a member's level at a restart, so `VoteCollector::enforce_size_limit` applies the limit of earlier releases. That transient failure is stored under the key.

**Open.** `tests/reproductions/absent_node_lowers_limit_of_keyed_request.py`.
