# Continuous backup and a standby cluster

## Problem

There are only full backups. At 3 TB one takes an estimated 3 hours, and a restore 8. So the loss of a data centre, or a duplication exploit, costs all purchases since the last one.

## State

| Part | State |
|---|---|
| [Cuts without a pause](backup-cut.md#the-cut-without-a-pause), E5 to E7 | Built |
| Objects in a directory or a bucket, and their format (`src/archive/`) | Built. No command uses them yet |
| CB1 to CB14 | Designed. They get their final labels with their code |

A prototype of logged cuts in the simulator of `3fa47af` ticked leaders independently, with leads of 8 and 64. In 5,722 fault seeds, none of 567,608 cuts broke causality or atomicity. No seed reached D7.
Everything else in the CB rules, and every cost, is only reasoned, from the code of 0.4.0.

## Outline

The epoch (E1) also advances once per second, and leaders log it. *Cut* `c` is each shard's log before its served epoch reached `c`. Archivers copy the committed logs to a directory or a bucket.
A restore replays them from a *base* up to a cut, and a standby is a restore that keeps running. No request waits for any of this.

Requests thus carry the marker of Chandy and Lamport. Bases are independent, and the slowest shard bounds the recovery point.

## Logged cuts

CB1 to CB4 are in [core.md](../../docs/rules/core.md#cuts). [logged-cuts](../protocol/logged-cuts.md) says where they differ from the first design.

- **CB5 (transactions).** A cut is *complete* once the committed entries that close it cover every hash. `list_committed_effects` resolves its locks, also where no decision is logged yet.

R4 ensures that no other shard depends on a lost write. A replayed write's original epoch is unknown, but E3 bounds it, and CB4 omits the ambiguous cuts.

## Archive

`tandemkv archive run URL --part N/COUNT` has no local state. A part has the shards whose ids are N-1 modulo COUNT.

- **CB6 (reading).** `read_log` returns committed `EntryRun`s with their checksums (L4), under the cursors, anchors and choice of replica of `ChangeFeed` (L3, Y1 to Y3). A replica in conflict (D4) withholds the whole shard.
  A cursor that L3 refuses ends the archive: the cluster was replaced by an earlier copy, and needs a new one.
- **CB7 (segments).** Each second, a process creates the next segment of its part. If that exists, a duplicate or its own lost attempt has created it, so the process continues from that one's anchors. With another COUNT, it starts at the last manifest.
- **CB8 (bases).** A base is one shard's **cells** and `TransactionsReply` at an ordinary marker, verified by D5. Bases are staggered and daily, since a day's log is up to 8.6 TB before compression.
- **CB9 (manifests).** Any process may create the next manifest, for the earliest complete cut after the last one. It reads only the indexes of the segments.
- **CB10 (gaps).** A Y3 gap raises an alert and starts a new base of that shard. No manifest exists from the gap to that base. Size `history_bytes` for the longest outage of an archiver: its default lasts an estimated 35 minutes on 1,000 nodes, but under two on 50.
- **CB11 (splits).** A child's log continues from the split's position, so its first chunk names the parent's as its predecessor. Until it has a base, it uses the parent's base and earlier entries, filtered by hash. Its first epoch exceeds the parent's at the split,
  and CB4 covers it, so no cut is closed by both the whole range and a half. No lock moves, and kept results stay in the parent.

The archive becomes a `RecordSource`. `--at TIME` chooses the last manifest whose entries all have an earlier, precise time. For each shard, the reader:

1. applies the base and the later effects to a temporary table store. It skips result records (R9), whose deletions are in no entry;
2. finds the locks and kept successes from the entries since `oldest_open_index`, or from the base's if that is later;
3. passes the cells and the committed locks to `RecordExporter`, which adds prepared amounts (T11), and knows removals in steps (X4) and unassigned deadlines (X8).

Pruning deletes the manifests first, in ascending order, and then the bases and segments that no remaining one needs. An erasure needs new bases after the purge, and the pruning of everything before them.

## Object format

Objects are immutable, and at most 64 MiB, so that no upload has several parts. `src/archive/format/archive_format.h` has the fields, in the [wire encoding](../../docs/wire-format.md#encoding).

| Bytes | Contents |
|---|---|
| 19 | `TandemKV archive 1\n` |
| 8, 8 | The size and the XXH3-64 of the index, little-endian. The seed is the XXH3-64 of the object's name, seeded with the cluster id |
| | The index. It has each block's offset, size and XXH3-64 |
| | Blocks, each one Zstandard frame |

| Name | Index | Blocks |
|---|---|---|
| `identity` | The cluster's id and name. Its own seed has the id 0 | |
| `segments/N-of-COUNT/GROUP/SEQUENCE` | For each shard of the part: the anchors before and at its last entry, the segment and shard of its predecessor, and copies of its `Cut` entries | Each shard's `EntryRun`s |
| `cells/SHARD/INDEX/PIECE` | The last key of each block | Store pairs in key order |
| `bases/SHARD/INDEX` | The marker's position and time, the hash range, and the last key of each piece. It is created last | The `TransactionsReply` |
| `manifests/GROUP/NUMBER` | The epoch; each shard's `Cut` entry, its segment and a base; `strong_only_fields`; whether it is final | |
| `incomplete/*` | Temporary files and probes | |

Numbers after the shard or part are hexadecimal with a fixed width, and GROUP is the number divided by 4,096. So the newest object takes two listings, and each later one a read.
Sequences have no gaps, which makes a missing object certain. An index is at the start, so a manifest's writer and `--key` read ranges without knowing the size.

## Standby

- **CB12 (following).** A cluster in the `standby` role refuses clients, **expires nothing**, and assigns no deadline (X8). Each *applier*, `tandemkv standby follow URL --part N/COUNT`, loads the bases, and applies effects only up to the last manifest.
  It uses a new operator request, `ApplyCells`, which skips the witnesses. Each request tests and advances a cursor per source shard in its target shard, so repeats are harmless. A child waits for its parent's cursor.
- **CB13 (promotion).** `standby promote` creates a *final* manifest. The appliers reach it, apply its committed locks, and close their cursors in the same request, since an addition (T11) must not repeat. Then the role changes. Every step is repeatable.
- **CB14 (fencing).** An archiver that meets a final manifest sets the old cluster's role to `fenced`, which refuses clients. It continues to create segments, and `archive diff` lists the writes that the promoted cluster lacks.
  A planned switchover fences first and waits for a later cut, so it loses nothing.

The bucket belongs in the standby's region. The estimated recovery point is 2 to 3 s, and the standby trails by another second.

## Limits to document

- A logged cut's window is normally the clock skew, and up to about 1.5 s after an election. It is wider where the served epoch needs several heartbeats to cross the cluster.
- While a shard has no leader or has deferred requests, no cut completes, and that period gets no restorable point. After a disaster, `--allow-incomplete` takes that shard at its last archived entry, and lists the undecidable transactions.
- A primary that cannot reach the bucket keeps serving. N4 keeps its clients off the promoted cluster.
- All appliers stop at a gap. The standby stays promotable, except while it reloads that hash range.

## Unsound designs

The first four ran in the prototype.

| Design | Counterexample |
|---|---|
| Timers alone position the markers | A debit follows one shard's marker, and the dependent credit precedes another's. 5,182 seeds failed |
| Replays keep the old epoch | The replayed write enters a cut that lacks its cause. 1,346 seeds failed |
| Replays take the new epoch | A fast purchase moves past a cut that holds its delivery. 576 seeds failed |
| Only logged decisions count | One shard has logged the trade's decision and the other has not. 4,090 seeds failed |
| Archive `tandemkv changes` | It omits prepares and idempotency records |
| Apply effects to a restored backup | The restore renumbers tree nodes and list slots, so collections become corrupt |
| The archiver sends the ticks | The time for which it was down would have no cut, even after it has caught up |
| The standby applies whatever arrives | Promotion cannot undo half of a trade |
| The standby expires records | It deletes a record whose renewal is in transit |

## Where the first design was wrong

It was written for `3fa47af`.

| It said | The code of 0.4.0 |
|---|---|
| Backups need the ticks, and nodes lose `pause_writes` | [Neither](backup-cut.md#the-cut-without-a-pause) |
| The epoch entry is a `Marker` | Every replica finishes its queued effects at a marker, and a failover must tell the two apart. It needs its own kind, and so a cluster version. Kinds end at 31 |
| A leader under D7 has no view, and so logs no cut | It now appends its view and serves the other records. CB4 must test for deferred requests |
| Each run names its predecessor's hash | L4 covers each entry's bytes, shard and position, from its leader to the restore. L3's anchors name the whole prefix |
| The archiver tracks locks and kept results | After a restart it would have to replay a day. `oldest_open_index` lets a reader do it from a few seconds of log |
| Each kept result is a success | D7 keeps the failures of expired clients too, which was a [bug of backups](../bugs/backup/kept-failure-commits-lock.md) |
| Effects are all that changes cells, and all are blind | Result records are deleted without an effect, and a lock can hold amounts |
| Nothing about damage, fences or X8 | The log has what all replicas apply, so a `HashMismatch` entry affects only the choice of replica and the bases. Fences and `AssignDeadlines` are ordinary entries |
| `HistoryReader` is fast enough, probably | Still unmeasured. Each query scans the node's whole WAL, with the entries that it only follows, in slices of 256 KiB and a quarter of the time. Serve the last seconds from the log in memory, as Z3 retains it, and the WAL only for a catch-up |

## The object stores

| Choice | Why |
|---|---|
| libcurl's `CURLOPT_AWS_SIGV4`, and expat for listings | Both are in Debian. Version 7.88 signs the query as it is, so the store sorts and encodes it |
| Credentials and the endpoint only from `AWS_*` variables, without defaults | A mistake then contacts no other host |
| No retry inside the store | After a lost reply, only the caller can tell its own object from another's |
| Only `NoSuchKey` means absent | A wrong bucket, endpoint or mount point must not look like an empty archive |
| A probe of `If-None-Match` at the start | A server that ignores it would let two manifests share a number |
| A temporary file and `link`, instead of `AtomicFile` | Without `O_TMPFILE`, as on NFS, that class publishes by a rename, which replaces a concurrent writer's file |

The tests ran against MinIO 2025-01-20 from conda-forge, over HTTP on loopback. HTTPS, Amazon's S3, NFS and a power loss are untested, and no throughput is measured.
