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

A disk that the cluster's own data has filled stops the growth of its shards, since the other replicas will follow. One that other files have
filled is one machine's fault, and only its replicas pause. Refusing in both cases would let one log file stop every shard of a node.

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
  gets space. Retaining up to four units while all members are up did not prevent those snapshots (3 in 280 runs), and was not kept. That mechanism is unchanged.
