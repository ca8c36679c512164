# A client waited 20 ms after its leader's replica had moved

## Found by

`bench/scripts/time_rebuild.py drain`, with 2,000 clients. For 3 s after the last move, the causal p99 was 18 to 41 ms, in 0.3.3 too. Nearly all of it was in the step that reads many shards.

## Cause

A client learns of a move at its next request. The former leader has erased its replica by then, and answers `NotLeader` with a later term, for which the client asked that same node for the leader.
It knows none, and the next lookup is due only 20 ms later.

## Fix

H9. No lookup goes to a node whose `NotLeader` has no view. The first one goes to the preferred leader of the placement that this node has sent.
`ManyNodesScenario.ClientsFindLeaderAtOnceAfterTheirsHasErasedItsReplica` covers it, and [snapshot-pacing.md](../../network/snapshot-pacing.md) has the measurements.
