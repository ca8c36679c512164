# An outage of one shard connected every client to every node

## Found by

A model-labelled run of 1,000 node processes. After an outage of the metadata shard, each node had 1,013 inbound connections instead of 26, until it restarted:
2 million sockets and about 10 GB of kernel memory in all.

## Cause

A client without a leader also asks a node outside the shard, since all replicas that it knows may have moved. It drew a new random node for each such lookup,
and closed no connection that worked. Each node polls the map through a client of its own. Applications had the same fault for any shard.

## Fix

H9. The outside node is a random one that is connected already, or else the client's one *fallback node*, which changes after 5 s or a failure.
Each client draws its own, so none gets the lookups of all. A connection closes after 5 s without a frame, unless it leads to a replica of a shard that the application has used.

| Connections opened to nodes outside the shard, in the simulator with 30 nodes | Before | After |
|---|---|---|
| The nodes' clients, in a metadata outage of 10 s | 674 | At most 120, and none remains |
| 30 applications, in a shard's outage of 4 s | 481 | At most 30 |

## Options not taken, and a wrong guess

| Option | Why not |
|---|---|
| Ask no other node while a replica answers | A removed replica that missed its removal answers for ever |
| One fixed fallback node | Its map may be outdated too |
| Close every idle connection | A game server with few requests would pay a handshake with four witnesses on each purchase |

The first version let a replica of the shard itself become the fallback node. In `FormerReplicaScenario.OldCopyOfFormerVoterDoesNotLeadMovingShard`, a client then asked only a former replica for 10 s.

## Test

`ManyNodesScenario.MetadataOutageOpensFewConnectionsAndLeavesNone` and `ClientsSpreadFewLookupsOutsideUnavailableShardAndKeepItsReplicas`.
