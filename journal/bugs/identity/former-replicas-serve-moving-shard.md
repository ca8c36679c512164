# Former replicas served a shard while it had a move

## Found by

A model-labelled tester, on real processes, after a simulator seed.

## Symptom

Drained nodes that restarted on old copies elected leaders for every shard that had a move, beside the healthy replicas. With one
replica per shard, 989 of 5,400 strong reads returned an old value.

## Cause

V8 was off for all nodes while a shard had a move.

## Fix

Only the sources of the shard's moves are exempt. That is enough because the map now lists every possible voter ([cancelled
moves](../operations/cancelled-move-forgets-voter.md)).

## Cost

None measured.

## Test

`FormerReplicaScenario.OldCopyOfFormerVoterDoesNotLeadMovingShard`.
