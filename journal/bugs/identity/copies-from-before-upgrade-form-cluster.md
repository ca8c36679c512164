# Copies from before the upgrade formed a second cluster

## Found by

A model-labelled tester, on real processes.

## Symptom

Three removed nodes restarted on copies of version 0.1.0, and gave themselves a second cluster id, although they reached the
current nodes. Clients read old values from them, and their writes were not in the real cluster.

## Cause

A starting node used only the maps that had its own cluster id. With the reserved id it ignored every answer, and took its old map
as confirmed.

## Fix

Such a node adopts a map that lists it as a legacy node. While any node has reported a real id, its own map stays unconfirmed, so
its unverified replicas elect nobody. It logs why.

## Cost

A node of another cluster at a configured address delays an upgrade from 0.1.0 until it is emptied, or the waiting nodes restart
without it.

## Test

`IdentityScenario.RemovedNodesOnCopiesFromBeforeUpgradeElectNoLeader`.
