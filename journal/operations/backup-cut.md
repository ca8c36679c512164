# A consistent cut for backups

## Problem

Snapshots of 400 shards at slightly different times can hold half a trade, or a write without the
write on another shard that it follows.

## Options

| Option | Result |
|---|---|
| A marker per shard, without a pause | Inconsistent; see below. Used for scans and state hashes, which need no cut. |
| Markers carried by messages (Chandy-Lamport), through the epoch | Not built. It needs no pause, but adds a rule to the data path and to failover. |
| Pause all leaders, then mark and resume each | Chosen. The logs at the markers are the logs at the instant of the last pause. The pause was at most 1.6 ms on an idle cluster, and 9.5 ms with 400 shards at 50,000 operations/s. |

The pause must hold decisions and the discarding of kept results too, not only clients' writes. A
decider that has resumed can commit a transaction whose decision reaches a participant before that
one's marker. With everything held, a lock in the cut is committed exactly if its decider's cut has
the kept result, so no transaction has to drain.

A marker writes its shard's dirty cells in one step of the event loop, so a checkpoint runs first.
Its gain was not measured separately. All replicas take the snapshot, which costs each node that
write, and lets a long backup survive the loss of a node.

The file holds operations instead of store files. A restore is then slower than copying files
(153 MB in 2.4 s), but it fits any shard count and needs no special state in the node.

## A test that could not fail

The test restores six backups taken under trades and a chain of causal writes. Three deliberate
faults were run against it, three times each:

| Fault | First version of the test | With one node's commands delayed by 10 ms |
|---|---|---|
| Ignore all locks | Caught 3 of 3 | Not repeated |
| Commit all locks | Caught 3 of 3 | Not repeated |
| No pause | **Missed 3 of 3** | Caught 3 of 3 |

The wrong guess was that a busy machine would skew the markers enough. On loopback they are closer
together than one commit, which every step across shards needs.
