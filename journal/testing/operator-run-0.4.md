# An operator's run of splits, the archive and the standby

This run is model-labelled. A tester who wrote none of the code followed the manual on real nodes of one loaded machine, with data on tmpfs, and compared exports line by line.
The data had collections, deadlines, idempotency keys, binary keys and deleted records. Each row ran between one and five times, with megabytes of data, so it says nothing of rare races or of size.

| Run | Compared | Result |
|---|---|---|
| 2 to 20 shards under keyed trades, with two split commands at once, backups, cancellations, and kills of the command, an archiver, one node or all nodes. 1, 3 and 5 replicas; TLS | The audit of the cluster, each backup and each cut | No loss or duplicate |
| 2 to 29 shards beside an old disk, an empty disk, a drain, a pause, rebuilds and transfers | `changes --follow`, subscriptions, scans, the gateway, rollbacks, `delete-prefix`, the archive | Each change once and in order. A later `changes` reported a gap twice, after rebuilds and lost disks |
| Splits while no archiver runs, also within the gap of a `purge`; `repartition`; `prune` | Each retained cut, and a restore into a split cluster | Equal |
| All nodes return to a copy from before two splits, and split elsewhere | An open client, and the archiver | Both refuse |
| Each object swapped, emptied, extended, or changed in one bit. Lost segments, bases and manifests, then `renew` | The export, and `verify` | 120 variants: never a wrong export, and no failed export that `verify` missed |
| The erasure procedure across splits and moves, with an archive and a standby | 60 values in every file | None remained |
| Data of release 0.3.3, requests of 15 MiB, and a record of 67 MiB | The archive, a restore and a standby | Equal |
| MinIO with TLS clusters: wrong URLs and credentials, an outage of 27 s with splits, and pruning beside `verify` | The promoted standby | Equal, with clear errors |
| Both clusters split, and lose nodes, appliers and archivers. A switchover, and one to a third cluster | Both clusters | Equal |
| Spare archivers with pauses, kills, splits, repartitions and a retention of 1 s, for 70 s | `verify` after each step, and the last cut | Equal, but see the pruning below |
| 2 to 300 shards. The programs of release 0.3.3 during and after a split, and after its cancellation | The archive | Equal. Refused with a clear error, and admitted again |
| Restores in three and four parts, and a standby's load, killed four times while the targets split | 71,742 records | Equal |

## Finds

| Find | Change |
|---|---|
| Three ways in which `standby promote` lost writes with exit status 0, or stopped both clusters | [Fixed](../bugs/backup/promotion-loses-writes-or-stops-both-clusters.md) |
| A standby followed a second archive of its primary, and had an item twice | [Fixed](../bugs/backup/standby-mixes-two-archives.md) |
| `archive repartition` took a COUNT above the founding shard count. The archivers exited, and no new one started | Refused |
| After `prune --retention 0s`, a spare archiver that had paused for seconds took a deleted manifest's number for the next, and created it again. `verify` then reported missing objects until the next pruning | An archiver trusts what it has seen for 10 s, so a pruning of younger cuts now waits for that. One that was paused between its test and its creation deletes that object again |
| `standby status` and `fence` failed with `conflict` during a split | They try again for 10 s |
| `purge` of a fenced cluster waited without end | Refused |
| `archive prune` failed when two of its threads emptied one directory | Its author had already fixed it |
| A cut had a write that started 0.3 ms after the cut's time, which is rounded down and read once per loop iteration. That failed the trades' audit once | The leader reads its clock again for the entry, and rounds up. At first the audit allowed 50 ms instead |
| No cut is readable without the object `identity` | In the manual |
| `status` calls a fenced cluster healthy, and `scan` and `delete-prefix` retry there without a message | The first is in the manual |
