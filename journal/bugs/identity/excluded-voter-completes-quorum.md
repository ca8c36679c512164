# An emptied former voter completed a quorum

## Found by

A model-labelled review of the journal, then a script on real processes.

## Symptom

The voters had changed from 1, 2, 3 to 1, 4, 5. With 4 and 5 down, node 1 on an old copy, node 2 on an empty disk and node 3 on
its own elected a leader. Strong reads returned 100 coins where 150 had been acknowledged, and `status` was healthy.

## Cause

V2 accepted all voters with a minority excluded. That bounds the faults within one view. But the empty node had been the only one
of the three to know that the view was over.

## Fix

An excluded voter counts in no quorum, and grants no vote, so that a candidate of version 0.2.0 cannot count it either. `status`
names `shard vouch --all`, which releases such a shard.

## Failed attempts and wrong guesses

The plan was to change elections only. A paused leader of the earlier view needs no election: it committed with the same two
nodes, both by the quorum of all voters and by the rule that counts an unverified voter once every voter has answered. Both now
need voters that are not excluded.

That scenario also showed a hang. The deposed leader kept the old disk as its follower, which ignored the pre-votes of the real
voters for ever. A pre-vote whose last entry has a later term now ends that leadership.

## Cost

Availability. If the replicas that kept running are no majority and one voter is empty or damaged, the shard waits for an
operator. Before, it recovered once all voters were up. The replicas cannot tell that state from the one above. Three scenarios
and the simulated operator now vouch in it, the latter only for disks that have lost nothing.

## Test

`FormerReplicaScenario.ElectsNoLeaderWithOldDiskAndEmptiedFormerVoter` and
`DeposedLeaderCommitsNothingWithOldDiskAndEmptiedFormerVoter`; `OldDiskTest.WaitsForOperatorAfterPowerLossThatEmptiesOneDisk`.
