# Rebuilds and disk space of large replicas

All timings here are from one VM of 32 cores that was compiling other work, at a load average of 12 to 97. They compare designs, and are no benchmark figures.

## Problem

In the [slice at real density](deployment-runs.md), a replica of 7.5 GB was rebuilt at 45 MB/s of a possible 84. Its transfer restarted twice, and had not ended after 300 s.
Disk space also grew for all 30 minutes. The slice was not run again, so which of the causes below it met is not proven.

## What restarted a transfer

| Cause | Evidence | Now |
|---|---|---|
| The leadership returned to its preferred node, or moved for balance | A scenario of the return | The move waits for the rebuild, and for the catch-up from the WAL after it |
| The sender became short of CPU and handed over. If the transfer is the reason, so does each successor | A scenario | The same. The node's other shards still leave |
| The cells that checkpoints write meanwhile outran the link, and exceeded half of `retained_log_bytes` | A scenario, and real processes (below) | The sender stops forwarding them, and ends with the last checkpoint that it forwarded completely. The WAL is retained from there |
| The log in memory passed the snapshot before its last chunk was acknowledged | By reasoning | The WAL supplies the entries |
| A transfer started with a whole retained log of dirty cells, twice the limit on forwarded ones | By reasoning | It first waits for a checkpoint of the commit index |

Only the first two transfers to a member in one term delay a move. Otherwise a member with a hung disk would prevent all moves.
The price is that a node that is really short of CPU keeps that one shard for the minutes of a rebuild.

A transfer still restarts after an election, a handover for a faulty disk or by an operator, a restart of either node, or a link failure above 2.7 s.
Two designs would survive most of these. Neither was built.

| Design | Why not |
|---|---|
| The new leader resumes at the receiver's last key | It must resend what has changed below that key. Log entries do not name all such cells, since deletions of stored results are derived from them. It also needs a new wire format |
| The old leader goes on sending as a follower | A replica would install a snapshot from a node whose term it does not follow, which changes the safety argument. Followers also defer the effects that a sender forwards |

## The rate

Five nodes of 1 GiB had one core each, and one shard of 3.6 GB. `tandemkv-relay` added 5 ms per round trip, and `tc` limited the receiver to 84 MB/s.
The load was one shard's share of `deployment.toml`. The sender and the receiver shared one disk, and the page cache was not limited.

The guess was the window of four chunks. It was wrong: in the simulator, that fills 84 MB/s at 7 ms, and 68 MB/s at 25 ms. The window stays, since a larger one would only queue more bytes before the replies.
Real transfers began at the link's rate, and then fell to about 5 MB/s. The receiver was rewriting the snapshot: each batch was a run, and the forwarded cells overlapped all of them.
Once the merges fell behind, the batches waited for them.

Now the sender omits forwarded cells that it has yet to read, and keys beyond the end of a group extend its oldest run. The second needs the first, so they were timed only together, and with the reuse of the receiver's buffers.
In a model at 1/256 of the size, the second alone lowers the merges' transfers from 4.3 to 0.26 bytes per byte.

| Three alternating runs | Before (`3e87702`) | After (`c7b468c`) |
|---|---|---|
| Seconds from the start of the empty node to a healthy cluster | 50; over 76; over 76 | 48; 60; 48 |
| Mean share of the link in that time | 91%; 30%; 52% | 94%; 75%; 94% |
| Bytes that the receiver wrote per received byte | 1.4; 1.4; 1.6 | 1.0 |
| Players' causal p99 in the first 40 s, against the 10 s before | 1.3; 1.4; 1.2 | 1.1; 3.4; 1.0 |
| Load average at the end | 12; 58; 39 | 21; 36; 46 |

The second new run misses both targets, 80% and 2 times. The machine's other load rose during it, which was not proven to be the cause.

With nodes of 512 MiB and 12 times the logins and saves, the old code restarted six times and had not ended after 179 s. The new code needed one transfer and 75 s.
That is one run each, and both overloaded the leader, which refused 28,000 and 14,000 requests.

Two early runs had only 11 and 15 MB/s, because a relay on each node's core polled without pause. That was a mistake of the setup, but it shows that the store's threads get little of a saturated core.
The sender's scan is the largest remaining cost. It opens every run again for each chunk, so it reads about 3 bytes per byte, and takes a quarter of a core at this rate.

## Disk space

One node stored 15 GB in two shards on tmpfs, under `sustained_saves.toml` at 1,000 saves per second, which is ten times the slice's rate. The file system was enlarged after 480 of 1,000 s.
The node lacked CPU time for a part of the run, and failed 17% of its requests.

| File system | Store | WAL | Reserve file | Total at the plateau | Highest total |
|---|---|---|---|---|---|
| 29 GB | 17.6 GB | 1.3 GB | 2.0 GB | 20.9 GB, or 1.40 times the data | 1.43 times |
| 60 GB | 21.3 GB | 1.3 GB | 2.2 GB | 24.8 GB, or 1.65 times | 1.67 times |

So the slice was still collecting the 15% of garbage that a disk may have once it is half full. The space levels off below 1.5 times the data where the data fills half of the disk.
With more room it does not: the limit of 31% keeps only the store below 1.5 times. It was left alone, since it applies only while half of the disk is free, and a lower one costs the merges that limit saves.

## Refused saves

`logins_and_saves.toml` offered 45 MB/s of saves to one node of 512 MiB on two cores, without a cgroup. It refused 134,000 of 240,000 with `backlog`.
The merge thread transferred only 105 to 140 MB/s, and waited for its one outstanding request about half of the time. Random overwrites need about 6 bytes of merges per byte, or 270 MB/s.
Once the store had 1.5 times its data, batches got 7 to 12 MB/s, about the 1/16 of the merges that backpressure allows.

So the node refuses saves to keep its space bounded, where Kvrocks grew to 3.5 times the data. Overlapping a merge's reads, CPU work and writes might double the rate. That was not built.
