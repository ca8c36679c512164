# A cancelled move removed a voter from the map

## Found by

Two model-labelled testers, on real processes.

## Symptom

`node remove` of a move's target said "Stop its process" while that node was a voter. The shard then had no majority, and with one
replica the node could have the only copy. After a power loss, V8 also suspended that voter, and the shard stayed down with every
node up.

## Cause

The map deleted the move and placed the source again, however far the shard had got.

## Fix

V13. A cancelled move becomes a move back, or to a third node if the source is evacuated too. Every source stays listed until a
leader reports the placement as reached. That leader first commits a view, and the report applies only to the map version that it
had then. Otherwise a deposed leader, whose old view equals the restored placement, would end the move back.

The simulator checks after every step that the map lists each voter, and cancels moves at random steps.

## Failed attempts and wrong guesses

The first version left a move as it was if both of its nodes were evacuated and no third could take it. A machine with two nodes
that are both lost then left moves that never ended. The move now always turns back first, which usually ends it at once.

A rule that a surplus leader hands over only to a placed voter was planned, but no seed needed it.

## Cost

One more view entry per move, and another for each change of the map that precedes the report, until [the versions were kept per shard](../../operations/moves-at-scale.md). `node remove` waits for the move
back. The map can list several moves of one shard. The rule holds once all nodes are upgraded.

## Test

`FormerReplicaScenario.KeepsVoterInMapWhenItsMoveIsCancelled` and `DeposedLeaderDoesNotCompleteMoveBack`; three cases of
`MapChangeTest`.
