# A consistent cut for backups

## Problem

Snapshots of 400 shards at slightly different times can hold half a trade, or a write without the
write on another shard that it follows.

## Options

| Option | Result |
|---|---|
| A marker per shard, without a pause | Inconsistent; see below. Used for scans and state hashes, which need no cut. |
| Markers carried by messages (Chandy-Lamport), through the epoch | Chosen since; see [below](#the-cut-without-a-pause). It was first rejected for adding a rule to the data path and to failover. |
| Pause all leaders, then mark and resume each | Chosen up to release 0.3.3. The logs at the markers are the logs at the instant of the last pause. The pause was at most 1.6 ms on an idle cluster, and 9.5 ms with 400 shards at 50,000 operations/s. |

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

## The cut without a pause

The pause holds every write of the cluster until the slowest node has answered the command, and at most 250 ms in each of five attempts. An
archive for continuous backups needs a cut each second, so it cannot use that. The epoch already travels along every causal path, in the clients of 0.3.3 too. So E5 to E7 need no new message
between clients and nodes, no new entry and no cluster version. A request pays one test for an empty map.

| Option | Result |
|---|---|
| Advance the epoch each second, log it, and put the backup's marker before a future tick | The first plan. A backup would wait for ticks, and need the rules for a failover within a cut. A command can simply start again, so it raises the epoch itself, and only the archive needs ticks |
| Append the marker before the next entry, once the epoch has risen | Not built. A hook in each append has more callers than one before each request, and would run while the entry's bytes are in a shared buffer |
| Let the first request confirm the epoch | Causal requests of all shards wait for a quorum, which is a pause again. Mutation `E7_confirm_on_demand` |
| Delete `pause_writes` from the nodes | Wrong guess. The upgrade procedure replaces the command of scheduled jobs last, and `test_rolling_upgrade.py` runs the old one at every step. It can go when the previous release has `plan_cut` |
| Pause only the old leaders of a mixed cluster | Not built. They would have to stay paused during the plan, since a new leader can mark from then on. The new command pauses all leaders while one is old |

T4's confirmation of kept results sent the *proposed* epoch. That is harmless for E2, but it would deliver a planned epoch to a leader without the plan, and fail the attempt.
The served epoch suffices: it covers the decider's request or the own decision, and those follow every vote.

The cut's time is that of the last `prepare_snapshots`, which precedes all markers. With the time of `append_markers`, an export could omit as expired a record that was renewed behind an early marker.

The price is the promise of one instant. Two clients that agree outside the store, without a token, can be misordered within the skew of the markers.
The latency beside a backup has not been measured with either cut.

Without the marker before a request, the test of six backups under trades, with one node's commands delayed by 10 ms, failed in 3 of 3 runs.
In one run of 80 s on five nodes with eight shards, three loops took 816 exports beside 84,307 trades, with additions and keys, and a chain of causal and strong writes.
Nodes were killed 18 times, and 104 transfers were requested. No export failed, and each had the right sum and a prefix of the chain. That script is not in the repository.

## Reasons for the rules

- **E5** Such a leader may have run a request that follows another marker. A new leader's replay has no order relative to the cut.
- **E6** The epoch follows every causal path (E1), including votes, decisions and T4's discards. The commit of a marker confirms the epoch, so later leaders exceed it (E3).
- **E7** Causal requests would wait for a quorum. An epoch that is only proposed could reach a leader before its plan.
