# `node check-stop` ignored moves that had not started

## Found by

A model-labelled test: 12 nodes, three replicas, `max_moves_per_node = 1`. Directly after `node drain 1 2 3 4 --no-wait`, the command passed 15 of the 28 pairs of other nodes.
Within 8 s, moves had put four of those pairs into one shard, which would then have lost its majority.

## Cause

It counted the targets of the map's moves. Those that wait for `max_moves_per_node` are in no map.

## Fix

While moves wait, a shard counts one further stopping node as a replica. The predicted plan would be less strict, but the planner chooses shards and targets again at each map version.
One node can always stop as before, and so can one of five zones. `StopCheckTest.CountsAnotherStoppingNodeAsTargetOfWaitingMove` covers it.

The command still cannot see a cut link between two followers, which matters only once their leader stops.
