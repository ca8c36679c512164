# A full disk

## Problem

With equal disks at about half full, a full compaction hit ENOSPC on every node. Each exited, and did so again at every restart, so nobody could delete anything.

## Decision

Three things had to hold, and a threshold alone gives none of them:

| Need | Mechanism |
|---|---|
| Reclaiming space must take little space | Merges proceed in key order, and each step deletes its inputs |
| A follower cannot refuse a committed entry | Its heartbeats carry its state, and leaders refuse additions for it, at 4 of 32 units: one for a compaction, one for the WAL, two for the reserve |
| Another program can fill the disk at any time | A reserve file, released in steps of 256 KiB, so that such a program gets little of it |

In release 0.2.0, a disk that the cluster's own data had filled stopped the growth of its shards, since the other replicas would follow
([a wrong guess](#a-minoritys-disk)). One that other files had filled was one machine's fault, and only its replicas paused. Refusing in both cases would let one log file stop every shard of a node.

At first, removing the other program's file made every shard of that node refuse writes for a second: 2,171 failures in the scenario `full_disk`, and
none now. The memory of an ENOSPC had outlasted the file, so the node blamed its own data.

On disks of 192 MiB, `test_disk_space.py` stores more than three quarters of that before the refusals last, restarts all nodes, deletes half, and fills them again.

## Steps of a merge

The planner of that time was for RocksDB. A model with 40,000 keys and 256,000 writes gave:

| A merge of batches may include older runs up to | Largest step, keys | Written per write | Most files |
|---|---|---|---|
| 4 times their size | 10,071 | 3.3 | 414 |
| 3 times (kept) | 7,913 | 3.1 | 484 |

## Interrupted commands

`scan | head -1` left a snapshot on every node for a minute, and after 17 of them `backup` failed with a wrong reason. A snapshot now belongs to the
connection that last used it, which also covers SIGKILL, where a signal handler in the command would not.

## Intermittent failures of the test of full disks

The test failed in 3 to 4% of its runs on loaded machines, in two ways.

- **Deletions freed too little.** Only a full node took frequent checkpoints, so one that restarted just below that mark kept its
  deletions in memory. A node that is almost full now takes them too. Neither failure occurred in the 280 runs after that change.
- **ENOSPC on one node just after the restart of all.** The first guess was the WAL's spare segments, and the second a checkpoint that
  lagged behind its WAL. Both are now bounded, but neither was the cause. A nearly full disk retains no WAL, so a follower that was a
  little behind at the kill gets a snapshot, which is a second copy of a shard. If that does not fit, the replica stays behind until it
  gets space. Retaining up to four units while all members are up did not prevent those snapshots (3 in 280 runs), and was not kept.

## A minority's disk

A model-labelled check of 0.2.0 showed that one disk can fill with the cluster's own data while the others do not. A returning node's snapshots filled
its disk, and 57 of 60 writes got `disk_full`. After `node add` of a small node, 49% of all writes did. Now the cause makes no difference (W3):
a full replica pauses while the others are a majority. The price is that it falls behind, and misses the deletions that would free its disk.
So it must be able to rebuild without space for a second copy.

| Way to make room | Verdict |
|---|---|
| Erase the replica, as after its removal | It would be an empty disk, and use up one of the losses that P1 allows |
| Replace the cells range by range | A crash leaves a mixture of two states, and the store deletes only whole generations |
| Delete the cells, keep the log and the vote, and mark the replica diverged in the same batch | Chosen. Elections are unaffected, and a diverged replica already answers nothing and gets a snapshot. The leader allows it only while a majority is ready without it |

| Who decides whether a snapshot or move fits | Verdict |
|---|---|
| The planner, from sizes in the cluster map | Sizes change all the time, and each change of the map is a strong write that every node polls |
| The leader, from free space in heartbeats | Several leaders would start on the same free space |
| The receiver, which reserves the sender's estimate | Chosen. After a refusal the leader sends only offers, which read nothing and hold no permit, or cancels the move |

Found on the way:

- A replica that had deleted its cells was no longer full, so its leader resumed the log from memory, and that filled the disk again
  before a permit was free: 21 deletions for 8 shards in one run. A diverged replica now gets no entries while a majority is ready.
- The first estimate of a snapshot counted only the sender's store. A leader that had not checkpointed yet offered almost nothing, so the receiver deleted
  its cells for a snapshot that did not fit. The estimate now adds the log since the checkpoint. Deletions still lower it only at the next checkpoint.
- A replica that paused and resumed caught up at the speed of its link, and exhausted a disk of 64 MiB in 3 of 3 runs. Its checkpoint then waited
  for space forever, and the deletion of its cells behind that. Followers now limit the entries per tick by their own spare space (W5).
- `scan` compares no hashes, and could read a diverged replica. Such a replica now refuses.
- Release 0.2.0 aborts on a longer layout of the cluster map, so the full nodes are a field of their own.
- A limit on pinned files by the disk's condition alone would forbid the backup of a full cluster, which is when operators want one. So it is relative to the backup's start.

## Waits for one replica

A backup of 1 s had not ended after 120 s, since one node's reads hung. These waits had no deadline (W6):

| Wait | What it held |
|---|---|
| A backup or `shard compare` for every replica's hash | The command, and pinned files on all nodes. A cancelled one also kept hashing |
| A scrub for every replica's hash, or for a suspended replica's marker | The node's only scrub, and so the confirmation of every new copy |
| A snapshot for a receiver whose store hangs | One of the sender's two permits |
| A snapshot or a catch-up from the WAL for the leader's own read | The follower's rebuild. A leader whose records were all in memory never noticed its disk; it now probes it |
| A receiver for a sender that had given up | A partial copy on disk, until the next transfer of that shard |
