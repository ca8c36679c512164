# While a node is down, a large keyed request fails for good

Found by a model-labelled tester of the fix for the size of keyed requests. `tests/reproductions/absent_node_lowers_limit_of_keyed_request.py` shows it.

**How it showed.** Two of three nodes of one release restarted while the third was down. A keyed request that wrote 15 MiB and read 3 MiB from another shard got `invalid_argument`. Its repeats got the same after the third node had returned.

**Cause.** `RaftState::get_common_feature_level` forgets a member's level at a restart, so `VoteCollector::enforce_size_limit` applies the limit of earlier releases. That transient failure is stored under the key.
By the same cause, no slow transaction could defer its cancellation (T10).

**Fix.** Neither depends on all members. Only the leader decodes the large part, so a ShardInfo now has its sender's own level, and the limit follows the leader's. A client sends its deferrals at any level, since an old leader only answers `Invalid`.

**Not changed.** Such a shard has no fast path until the member returns or is replaced, which costs speed only. The fast path needs all members to order the writes of a record (T9) when they replay.
A member that was down during the upgrade must count as old, so the level would have to be in the log. A replaced disk can also bring back an older program, which would then have to be kept from leading.
That takes a new entry, a new checkpoint format and a feature level, and a mistake in it reorders acknowledged writes.

**Cost.** An added field. If a node of 0.3.0 becomes the leader during such a request, that fails by its timeout.

**Tests.** `FeatureLevelScenario.AbsentMemberLowersNoSizeLimitOfKeyedRequest` and `SlowTransactionScenario.CommitsAfterRestartWithoutOneMember`, which fail under the mutations `I2_ignore_level_of_leader` and `T10_defer_only_at_reported_level`.
