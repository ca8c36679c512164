# `shard rebuild` discarded the last undamaged replica

## Found by

A model-labelled tester, on real processes.

## Symptom

With one of five nodes dead, a loop over the other four marked each replica as diverged. The shard refused every request for ever.

## Cause

The node obeyed without looking at the other replicas. A late `rebuild` or `vouch` request was not tied to the state that its
command had seen either.

## Fix

The command needs an undamaged leader, and names its term. Only a follower in that term obeys. The leader hands over instead, and
the command repeats. So one replica always stays unmarked, also with concurrent commands. `vouch` names the boot id that `status`
reported.

## Failed attempts and wrong guesses

The command first chose the next leader itself. It picked an unconfirmed copy of the bad replica, which then rebuilt that replica
with the same defect. The leader now chooses, and prefers intact replicas.

Two intact replicas that differ, and a copy of one, cannot be repaired automatically: nothing shows which is right. That refusal
stays, and `status` now counts the shard as unavailable.

## Cost

A rebuild of the leader costs a transfer. The admin request `rebuild` needs `term`.

## Test

`RebuildCommandTest`; `OldDiskTest.RefusesVouchThatNamesEarlierBoot`.
