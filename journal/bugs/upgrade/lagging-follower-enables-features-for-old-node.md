# A transaction was applied in part after `InvalidArgument`, during the upgrade from 0.2.0

Found by a model-labelled tester in version 0.3.0.

**How it showed.** Replicas moved to a node of 0.2.0 while a follower was stopped for its upgrade. While that follower caught up, a new client's trade
failed with `the transaction of a request of kind=9 is malformed`. Its seller was paid, and its buyer was not charged. The old node aborted, and again at its next start.

| Cause | Fix |
|---|---|
| The follower reported the feature level of its outdated view, whose members were all upgraded by now. The client kept it for ever, and sent parallel prepares | A replica reports level 2 only once its shard has committed an entry of that level. Since a node of 0.3.0 does not, a client takes level 2 only from the leader, and for its term |
| An upgraded leader or witness accepted them without testing the level | The witness rejects them. The leader votes `conflict` as for a result that is too large to share, after which clients of 0.3.0 too retry in the old form |
| A leader of 0.2.0 answered Invalid, which the client took for a no vote, although a witness had the prepare. The next leader replayed it, and committed | After `InvalidArgument`, the client cancels a request that it has sent to witnesses |

Level 3 changes no entry. A leader tests it for its own views, and a client takes it only from the leader, for its term.

**Wrong guess.** That the committed view's level suffices, as for [a lost view](lost-view-enables-features-for-old-node.md). A follower's committed view can be outdated too, and so can that of a deposed leader.

**Cost.** A strong write that a leader finds invalid takes another round trip, and is `indeterminate` if the shard fails in between.

**Tests.** `FeatureLevelScenario`, `StrongPathTest.CancelsInvalidWriteThatWitnessesMayHold`, `TransactionTest.ForgetsFeatureLevel2OfFormerLeader`, and `tests/reproductions/lagging_follower_enables_features_for_old_node.py`.

**Since 0.4.0.** Programs of 0.2.0 no longer run beside later ones ([the cluster version](../../operations/cluster-version.md)), so the script is deleted. Commit `3fa47af` has it.
