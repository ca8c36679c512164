# A lost view let clients send parallel prepares to a shard with a node of 0.2.0

Found by a model-labelled tester in version 0.3.0.

**How it showed.** A shard's last member of 0.2.0 was being replaced, and the leader was killed before its followers had the view without that member.
The next leader logged parallel prepares. The old node aborted with `cannot decode 342 bytes`, and again at its next start, with all of its other shards.

**Cause.** A shard's feature level was that of its last view, which may be pending, and a client keeps the highest level for ever.

**Fix.** The members of the committed view count too. Two other paths led to the same abort:

- A leader added a learner of 0.2.0 if any member had last reported that level. That member may have been upgraded since, so it must now be alive.
- An upgraded node returned with 0.2.0 on an empty disk. The leader of a shard that has used level 2 now ignores its replies, so it gets no data and `status` lists it as silent.

**Failed attempt.** Refusing that node's links. A restarted node does not know its committed state when the link opens.

**Cost.** A dead node of 0.2.0 that was a shard's last one can only be replaced by an upgraded node.

**Tests.** `FeatureLevelScenario`, and `tests/reproductions/lost_view_enables_features_for_old_node.py`.

**Since 0.4.0.** Programs of 0.2.0 no longer run beside later ones ([the cluster version](../../operations/cluster-version.md)), so the script is deleted. Commit `3fa47af` has it.
