# Damaged disks

## Problem

Three faults were reproduced on version 0.1.0:

- One flipped bit at the start of a sorted run's second table file gave wrong answers, and spread through snapshots and backups.
- One cold byte on each of three nodes, in different shards, destroyed a cluster of five, since any damage cost a node's whole store.
- A single replica without its `store/` started healthy and empty.

## The dropped read error

In RocksDB 7.8.3, `MergingIterator::SkipNextDeleted` removes a child iterator from its heap without reading its status (fixed by
pull request 11782), and its call of `SeekImpl` resets the status (11786). `FindNextVisibleKey` is its only caller, and calls it only
if a range deletion is active or the key is a level's end-of-file sentinel. A `LevelIterator` returns that sentinel at the end of
every file, with or without range deletions, which is why the second file failed.

With `ReadOptions::ignore_range_deletions`, `DBImpl::NewInternalIterator` and `Version::AddIteratorsForLevel` register no tombstone
iterator. No deletion is then ever active, and `range_tombstone_iter_` stays null, so there is no sentinel and the function never
runs. `VersionSet::MakeInputIterator` builds a compaction's iterator in the same way, so compactions never had the defect.
`store_damage_test.cc` shows the dropped error with a default iterator, and then flips a bit in every data block of that store.

| Option | Why not |
|---|---|
| A newer RocksDB | Debian 12 has none, and conda-forge's needs another libstdc++ |
| A `FileSystem` wrapper that notes failures | It sees I/O errors, but checksums are verified above it |
| A count or hash per record | Followers write cells blindly, so the leader would have to log it with every write |

The price is that a deleted range must never be read again, so generations are never reused. Version 0.1.0 did reuse the generation of
an interrupted snapshot. Its stores are compacted once if they hold a range deletion.

## What damage costs

The first plan was to exclude and erase a damaged replica. That discards a log and a vote that are intact, and needs a rule
for when the last copy may be erased. A follower never reads its cells, so a damaged replica now stays a full voter and witness. Its
snapshot is written beside the old cells, and nothing is erased before its replacement is complete.

It must still be able to win an election: it may hold the only copy of a committed entry, and then votes for nobody else. It stands
last, passes its log on, and hands over. The same path serves a single replica.

A damaged block at a shard boundary would also have failed the reads of the rebuilt generation, whose seek lands in that block. Hence
blocks end at each generation, and a file lists its generations.

## Removing the block

A compaction fails on a damaged block even if all of its keys are deleted. These options were judged from the source, and not built:

| Option | Why not |
|---|---|
| A column family or files per shard | A checkpoint of 400 shards would write and sync 400 files. `DeleteFilesInRange` also skips level 0 |
| Rewrite the one file | `SstFileReader` hides deletions, so older values of other shards would return |
| Copy around unreadable ranges | A transient read error would become a permanent loss |

The node copies its live generations into a new column family, and abandons the copy at any read error. That costs about as much as a bulk load,
and happens only after a compaction has failed.

RocksDB reads the footer, the properties and, in level 0, the whole index and filter when it opens a file, and refuses to open the database
if one is damaged. A substitute file and a protocol for lost shard metadata were designed and dropped. An unsynced copy of each file's tail covers
both without touching the protocol, and turns a missing file into ordinary damaged blocks. The manifest has no copy.

## Scrubs

A plain majority of hashes is wrong: a leader that lacks data sends a snapshot, and the two outvote the one good replica. So a
snapshot does not count until it is confirmed. With three replicas that can leave one against one. Choosing the version with more cells
was rejected, since a lost deletion adds cells. The leader refuses requests, and an operator decides.

The simulator found that a restarted replica could stay unconfirmable. Its cells counted as inexact until the commit index passed the end of its
old log, which a new leader had truncated. The rule was needless: a replica freezes only at a marker that was announced to its present process.

The scenario for a move found an older bug: a leader compared its live voters with the view that it had just enlarged, and resigned. It also found a new one
that 20,000 seeds had missed: a leader that was declared diverged during a move removed the only intact replica.

## Result

Version 0.1.0 wrote 11,000 records of 40 KB to three nodes, and one bit was flipped at offset 500 of the leader's second table file. That version then returned
one wrong record, with a healthy `status`. On data written and damaged in the same way, the new code returned none, and had rebuilt the replica and rewritten the store
11 s after the failed read, on a loaded machine. The tail copies took 1.9 MB, which is 0.4% of the data. The time of a checkpoint was not measured.

## Not covered

Data that vanishes below the checksums, as through a memory error before a table file is written, is found only by the next scrub. A leader
can answer from it until then.

## Reasons for the rules

- **D1** A failed read that counted as absence would become an answer, and spread through snapshots.
- **D2** The old cells may be the only readable copy of some records until the new ones are complete.
- **D3** Checksums miss damage that precedes them.
- **D5** A backup must not rest on one replica either.
- **D6** A crash must leave every acknowledged batch. Linux may drop the writes of a failed sync, and report success for the next.
