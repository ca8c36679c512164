# A node's former machine verified its old disk

## Found by

A model-labelled tester, on real processes.

## Symptom

A node was rebuilt on another machine, and later started again on the first, which had not rebooted. It formed a majority with two
lagging voters. Acknowledged writes were lost, and the current nodes aborted.

## Cause

The marker proves only that the disk is the last one which that machine has used. `Verified` was the replica's own claim, although
the other voters had logged a later boot id of the node.

## Fix

V10. A vote request carries the boot id that the candidate's view has for the voter. A verified replica that meets another boot id
of its node, there or in a view that it logs, becomes unverified. A vouch is exempt until the process ends.

## Failed attempts and wrong guesses

The plan was that the candidate discounts such a vote. That needs a flag for vouched replicas in every reply, and `status` would
have had to count the same way. A replica that lowers its own trust is seen alike by candidates, leaders, clients and `status`.

The first fix relied on a majority having logged the later boot id. A model-labelled tester broke that: V2 lets a rebooted node
commit once a follower that still receives a snapshot has merely answered. Appends now carry the pending view, and such a follower
persists it.

## Cost

One field each in `VoteRequest`, `VoteReply`, `Append` and `HardState`. A candidate of version 0.2.0 does not send it. Two more cases have their own files:
[a deposed leader](former-machine-confirms-deposed-leader.md) and [a vouch](former-machine-after-vouch.md).

## Test

`FormerMachineScenario` and `LaggingVoterScenario`.
