# Continuous backup

## Problem

There are only full backups. At 3 TB one takes an estimated 3 hours, and a restore 8. So the loss of a data centre, or a duplication exploit, costs all purchases since the last one.

[archive.md](../../docs/archive.md) is the manual. [The standby](standby.md) follows the same archive.

A prototype of logged cuts in the simulator of `3fa47af` ticked leaders independently, with leads of 8 and 64. In 5,722 fault seeds, none of 567,608 cuts broke causality or atomicity.

## Outline

The epoch (E1) also advances once per second, and leaders log it. *Cut* `c` is each shard's log before its served epoch reached `c`. Archivers copy the committed logs to a directory or a bucket.
A restore replays them from a *base* up to a cut, and a standby is a restore that keeps running. No request waits for any of this.

Requests thus carry the marker of Chandy and Lamport. Bases are independent, and the slowest shard bounds the recovery point.

## Logged cuts

CB1 to CB4 are in [core.md](../../docs/rules/core.md#cuts). [logged-cuts](../protocol/logged-cuts.md) says where they differ from the first design.

- **CB5 (transactions).** A cut is *complete* once the committed entries that close it cover every hash. `list_committed_effects` resolves its locks, also where no decision is logged yet.

R4 ensures that no other shard depends on a lost write. A replayed write's original epoch is unknown, but E3 bounds it, and CB4 omits the ambiguous cuts.

## Archive

`tandemkv archive run URL --part N/COUNT` has no local state. A part has the shards whose founding ancestors' ids are N-1 modulo COUNT.

- **CB6 (reading).** `read_log` returns committed `EntryRun`s with their checksums (L4), under the cursors, anchors and choice of replica of `ChangeFeed` (L3, Y1 to Y3). The archiver tests those checksums, and so does every reader.
  A cursor that L3 refuses ends the archive: the cluster was replaced by an earlier copy, and needs a new one.
- **CB7 (segments).** A process creates the next segment of its part once it has a `Cut` entry of each shard, or 16 MiB, or after 1.5 s. Each has a *chunk* for every shard: its entries, its cursor, its base, and the chunk before it.
  So the last segment is all of a part's state. A queue of 256 MiB precedes the store. If the name exists, the process discards the queue, reads that segment and continues from it.
- **CB8 (bases).** A base is one shard's **cells** and `TransactionsReply` at an ordinary marker, verified by D5. A chunk names it once the archived log has passed its marker without a gap, which also ties it to that log (L3).
  The shards' first hashes spread the bases over the day, since a day's log is up to 8.6 TB before compression.
- **CB9 (manifests).** Part 1 creates a manifest for each complete cut whose shards all have a base. It reads only the indexes of the segments, and needs no table of shards: it follows the entries' hash ranges from 0 on.
- **CB10 (gaps).** A Y3 gap drops the shard's base and the link to its earlier chunks. No manifest exists from there to the next base.
- **CB11 (splits).** At a `Split` entry the child gets a chunk that links to the parent's and has the parent's base, which readers filter by hash. Its first epoch exceeds the parent's at the split,
  so no cut is closed by both the whole range and a half. No lock moves. A child whose `Split` entry precedes the archive, or is in a gap, starts as a new shard once its parent's entries lack its hashes.
- **CB15 (predecessors).** A segment or manifest is created only after a read has found its predecessor unchanged, and any other object only after one of `identity`. Otherwise the process continues from what the store has.
- **CB16 (audit).** Each part lists the objects that its next cuts need. A base that lacks one is replaced, and no longer counts for the recovery point.
- **CB17 (tail).** Readers assemble the cuts that the segments have after the last manifest. [lost-objects](archive-lost-objects.md) has the reasons for these three.

`--at TIME` chooses the last manifest whose entries all have an earlier, precise time. The reader:

1. finds the locks and kept results of all shards, by applying the entries since `oldest_open_index` to an empty `ControlState`, and adding the base's if that index precedes it;
2. follows the chunks' links back to the bases, reading each index once for all shards, and then reads each segment in one request;
3. sorts the effects of each shard into runs in one temporary file. It skips result records (R9), whose deletions are in no entry;
4. merges the runs with the base, and passes the cells and the committed locks to `RecordExporter`, which adds prepared amounts (T11), and knows removals in steps (X4) and unassigned deadlines (X8).

Pruning deletes the manifests first, in ascending order, and then the bases and segments that the first remaining one does not need. An erasure creates a *renewal* object. Each part waits until its segments have a later marker of every shard, and then takes bases. Each base records the last renewal and the last segment that preceded its marker.

| Choice | Instead of | Why |
|---|---|---|
| Chunks name their bases | The manifest's writer lists the bases | It would have to prove that no gap lies between a base and a cut |
| A child stays in its ancestor's part | Its id modulo COUNT | A split would need a handover between two processes. The cost: COUNT is at most the founding count |
| A new COUNT is a manifest, which starts new sequences of segments | Any process may use any COUNT | Two counts at once name different bases in turn, and pruning would delete one that a later manifest needs |
| Only part 1 writes manifests and prunes | Every part | No cut completes without part 1 anyway, and 16 parts would read each index 16 times |
| A merge sort in an unnamed file | A temporary table store | That needs an event loop, and a kill would leave players' data on the disk |
| A process lists the last number again after 10 s without a success | Only the conditional creation | A process that was stopped for long would create again what has been pruned |
| The log starts at the commit index, and the base follows | The log starts at the base's marker | The first is one path with that after a gap |
| libcurl in the one program | A second program | `tandemkv --version` loads 68 libraries instead of 50. It takes 26.3 ms instead of 22.6, and 22.2 MiB instead of 20.5 (medians of 60). The clients' libraries do not link it |

The first limit of 64 MiB per object was wrong: a request can read 32 MiB, remove 16 MiB of members and add as many. Its entry of 78 MB stopped the archiver at every start. The limit is now 2 GiB, above that of a node's frame.

## Object format

Objects are immutable. `src/archive/format/archive_format.h` has the fields, in the [wire encoding](../../docs/wire-format.md#encoding).

| Bytes | Contents |
|---|---|
| 19 | `TandemKV archive 1\n` |
| 8, 8 | The size and the XXH3-64 of the index, little-endian. The seed is the XXH3-64 of the object's name, seeded with the cluster id |
| | The index. It has each block's offset, size and XXH3-64 |
| | Blocks, each one Zstandard frame |

| Name | Index | Blocks |
|---|---|---|
| `identity`, `bases/SHARD/INDEX-NONCE/identity` | The cluster's id and name, and a random id of the archive. Its own seed has the id 0 | |
| `segments/GENERATION-N-of-COUNT/GROUP/SEQUENCE` | A chunk for each shard of the part, with copies of its `Cut` entries; `strong_only_fields` | Each shard's `EntryRun`s |
| `bases/SHARD/INDEX-NONCE/PIECE` | The last key of each block | Store pairs in key order |
| `bases/SHARD/INDEX-NONCE/index` | The last key of each piece. It is created last | The `TransactionsReply` |
| `manifests/GROUP/NUMBER` | The epoch; each shard's `Cut` entry, its segment and its base; `strong_only_fields`; the generation and COUNT; the number of gaps | |
| `renewals/GROUP/NUMBER`, `promotion` | A time; the id of [the standby](standby.md) | |
| `fences/GROUP/NUMBER`, `fence-replies/NONCE` | A promotion's nonce; an archiver's reply | |
| `standby-bases/GROUP/NUMBER` | The present bases of a standby, which has no manifest | |
| `incomplete/*` | Temporary files and probes | |

Numbers after the shard or part are hexadecimal with a fixed width, and GROUP is the number divided by 4,096. So the newest object takes two listings, and each later one a read.
Sequences have no gaps, which makes a missing object certain. An index is at the start, so a manifest's writer and `--key` read ranges without knowing the size.

## Measurements

[feature-figures.md](../measurement/feature-figures.md#archive) has the figures of `36c605e0` on a quiet machine.

| Target | Result |
|---|---|
| A recovery point of at most 5 s | 2.3 s at worst, and 3.1 s with 80 ms to the bucket |
| At most 10% of the nodes' CPU time | 3.3, 3.1 and 5.0% |
| At most 20% on the players' p99 | Causal -4, +28 and -3%; strong -5, +22 and +5%. The second pair misses it, and its cause is not known |
| Four processes are three times as fast | In one run on 20 nodes: 3.1 times for the log, and 2.9 for its restore (3.5 without the writes). Only 2.0 for bases, and for their restore. Those took 2 to 3 s, of which the fixed waits were not measured apart |

| Attempt, on a shared machine | Result |
|---|---|
| The guess that `read_log` must serve the tail from memory | Not needed for 10%, so it is not built |
| Four archivers for a backlog of 399 MB on **five** nodes | 12.0 s, against 6.0 s for one. Each query scans a node's whole WAL within a quarter of its time, and the nodes' CPU time rose from 4.9 to 15.8 s. Parts by leader, or one scan for several queries, would avoid that; neither is built |
| A manifest in eight round trips, and two more for each part | With 80 ms to the bucket, the recovery point reached 4.7 and 5.8 s at 60,000 operations/s. An index now comes with its header, the parts are read in parallel, and a writer does not read its own manifest. That leaves two. The gain was not timed alone: the later figure is of the quiet machine |

## Limits

- A logged cut's window is normally the clock skew, and up to about 1.5 s after an election. It is wider where the served epoch needs several heartbeats to cross the cluster.
- While a shard has no leader or has deferred requests, no cut completes, and that period gets no restorable point. If the cluster is lost meanwhile, only `--allow-incomplete` restores the other shards' later writes.
- `--key` reads the index of every segment since the shard's base, which is up to 86,400 of them.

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

## The object stores

| Choice | Why |
|---|---|
| libcurl's `CURLOPT_AWS_SIGV4`, and expat for listings | Both are in Debian. Version 7.88 signs the query as it is, so the store sorts and encodes it |
| Credentials and the endpoint only from `AWS_*` variables, without defaults | A mistake then contacts no other host |
| A creation is repeated after `Unavailable` | It can then meet its own object, which every caller treats as another process's |
| Only `NoSuchKey` means absent | A wrong bucket, endpoint or mount point must not look like an empty archive |
| A probe of `If-None-Match` at the start | A server that ignores it would let two manifests share a number |
| A temporary file and `link`, instead of `AtomicFile` | Without `O_TMPFILE`, as on NFS, that class publishes by a rename, which replaces a concurrent writer's file |

The tests ran against MinIO 2025-01-20 from conda-forge, over HTTP on loopback. HTTPS, Amazon's S3, NFS and a power loss are untested.
