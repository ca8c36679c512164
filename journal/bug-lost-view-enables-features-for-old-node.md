# A lost view lets clients send parallel prepares to a shard with a node of 0.2.0

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/lost_view_enables_features_for_old_node.py` shows it.

**How it showed.** A shard's last member of 0.2.0 was being replaced, and the leader was killed before its followers had the view without that member.
The next leader logged parallel prepares. The old node aborted with `cannot decode 342 bytes`, and again at its next start, with all of its other shards.

**Cause.** `ShardInfoSender::send_replica_info` (src/shard/shard_info_sender.cc:26) reports the feature level of the last view, which may be pending.
A client keeps the highest level for ever (src/client/shard_router.cc:194), and `RequestRules::run_write` does not test the level for a parallel prepare.

Open.
