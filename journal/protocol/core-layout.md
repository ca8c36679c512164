# Separating Raft from the shard and the node

## Problem

One object, `ReplicaHost`, had 33 public fields that 22 files used. Ten modules included each other in a cycle, ten classes pointed to
their owner, and Raft could not be constructed without a node. The speed work had to change exactly this code.

## Decision

| Before | Now |
|---|---|
| `ReplicaHost` | `RaftEnvironment` and `ShardEnvironment`: constant references to services, each a class that owns its limit |
| Calls from Raft to its owner | `RaftEvents`, which the caller handles. Raft only asks for a vote's records and whether the replica can lead |
| Request data in fields of the host | An `Attempt` parameter, and scratch buffers of the worker |
| `replication/`, `node/` | `raft/`, `shard/`, `worker/`, `node/`, with a check of the include graph in CI |

Messages are still encoded straight into the connections' buffers. Returning them as data would add an object and a copy to each.

## Cost

The steps were not timed one by one, because other changes landed between them. Timed together with those, against the release, on 12 cores, one run each:

| Operations/s | Release, per core-second | Afterwards |
|---|---|---|
| 100,000 | 22,273 | 22,353 |
| 300,000 | 46,758 | 47,076 |

## Wrong guess

Moving files into directories that depend one way was expected to remove all cycles. The check then found three between the
files of a single directory.
