# Repair stalls if a node fails during a rolling upgrade

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/repair_stalls_during_upgrade.py` shows it.

**How it showed.** Two of five nodes were upgraded from 0.3.0, and a third was killed. The shards of these three kept two live replicas until the targets of their moves were upgraded.
`status` named no cause, and `status --check` failed.

**Cause.** `can_decode_log` adds a learner only if a live member has its feature level or a lower one.

**Fix.** Level 3 changes no entry or snapshot, so any node of level 2 is added. A shard's level can therefore fall from 3 to 2, and a client trusts level 3 only in the term of the leader that reported it. The fault came with the fix for [a lost view](lost-view-enables-features-for-old-node.md).

A node of 0.2.0 cannot decode the log of a shard whose members are all upgraded, so that move must wait. `status` names the node to upgrade.
The planner does not prefer an upgraded target: it decides from the cluster map alone, which holds no versions.

**Test.** `FeatureLevelScenario.AddsLearnerOfLevel2WhileOnlyMemberOfThatLevelIsDown` and `StatusAdviceTest.NamesUpgradeOfTargetThatCannotDecodeTheLog`.

**Since 0.4.0.** Programs of 0.2.0 no longer run beside later ones ([the cluster version](../../operations/cluster-version.md)), so the script is deleted. Commit `3fa47af` has it.
