# A transaction is applied in part after `InvalidArgument`, during the upgrade from 0.2.0

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/lagging_follower_enables_features_for_old_node.py` shows it.

**How it showed.** Replicas moved to a node of 0.2.0 while a follower was stopped for its upgrade. While that follower caught up, a new client's trade
failed with `the transaction of a request of kind=9 is malformed`. Its seller was paid, and its buyer was not charged. The old node aborted, and again at its next start.

**Cause.**

1. The follower reports the feature level of its outdated view, whose members are all upgraded by now (src/shard/shard_info_sender.cc:26).
   A new client keeps that level for ever (src/client/shard_router.cc:194), and sends parallel prepares.
2. An upgraded leader logs them without testing the level, which aborts its follower of 0.2.0.
3. A leader of 0.2.0 answers Invalid, but an upgraded witness has accepted the prepare. The client ignores the witness records of the current attempt
   (`ReplyKind::Invalid` in src/client/shard_caller.cc), counts a no vote, and aborts the other part. The next leader replays the prepare.
   Its lock resolution finds the other part's yes vote, whose completion outlives the abort, and commits.

Open.
