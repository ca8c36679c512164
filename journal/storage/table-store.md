# A record store of our own, and how often each byte is written

## Problem

The main job wrote about 2,000 B to disk for 440 B of values, and the store took 4.9 µs of a budget of 13 per operation.
Both figures count all five replicas, as do those below. The aim was 900 B, and 2 µs for all background threads.

Two limits rule out rare checkpoints. A restart has 5 s, and replays about 300 MB/s. Five nodes with 8.5 GB of data each must also
fit on 75 GB. So a cycle is about 1 GiB of WAL, and an operation then costs 1.6 stored cells. That leaves 0.6 µs per cell,
merges included, where RocksDB had needed 2.8 ([record-store](record-store.md)).

Measurements are from one 8-core virtual machine with ext4 (no journal, `discard`). Its disk varies by the minute.

## Options for the store

| Option | Result |
|---|---|
| Tune RocksDB | Not tried again: its version, blob files and one value per record had changed little. Ingestion alone is beyond the budget |
| One file per batch, with a section per shard | Not built. A small shard that is never merged would keep the file alive |
| Tables per shard generation, and value files (chosen) | Below |

The store writes few, large, sorted batches and needs no memtable, sequence numbers or range deletions. Files per generation also removed
three mechanisms that only worked around RocksDB: the copies of table tails, the rewrite of a damaged store, and the merge in key steps.
The feared cost of 400 files per checkpoint is within the 0.5 µs of kernel time that all of its I/O takes. Files are opened per read, so they need no descriptors.

One thread both writes batches and merges, so no partition changes during a merge. A partition is at most 128 MiB to keep that wait short.

Garbage is estimated from sampled keys. The usual rule, that newer bytes equal garbage, would merge the main job's growing data about twice as often
(calculated, not run), and cannot see that a deletion of 30 B frees a save of 1 MB.

A test program wrote the main job's effects for 24 of 400 shards through the store, for 160 million operations' worth, with every replica
emitting one pair per write. One run each:

| WAL per checkpoint | Batches, B | Merges, B | CPU, µs |
|---|---|---|---|
| 256 MiB | 479 | 352 | 3.2 |
| 512 MiB | 449 | 183 | 2.2 |
| 1 GiB (the default) | 412 | 90 | 1.7 |
| 2 GiB | 370 | 51 | 1.5 |

Saves are 170 B of the batches and none of the merges. On tmpfs the third row took 1.2 to 1.5 µs.

The main job ran for 90 s at 150,000 operations/s, with a quarter of its sessions, shards and cycle. These are its last 58 s, in alternating runs. The builds differ in
more than the store. Release 0.1 ran no compaction in so short a run, so its bytes and CPU leave that work for later; at full scale it adds about 840 B.

| | Release 0.1 | Table store, with its merges |
|---|---|---|
| Store's bytes | 454, 444 | 544, 518, 524 |
| Store's CPU, µs | 2.1, 2.4 | 1.6, 1.8, 1.8 |
| All bytes on the disk | 1,408, 1,372 | 1,472, 1,442, 1,389 |
| Size of the five stores at the end, GB | 7.0, 7.0 | 5.5, 5.8, 5.6 |
| Strong p99, ms | 26, 40 | 7.2, 9.1, 6.5 |

The first two runs also filled segments with 54 B of zeros, since the pool removed spare ones between a checkpoint's releases. It now keeps them, and the third filled none.
The WAL's threads took another 3.6 to 4.1 µs. That is mostly per sync, so it should fall with the rate.

Loading 80,000 accounts of 30 KB into one node of 512 MiB wrote 7.0 GB and took 22 to 29 s of CPU. Release 0.1 wrote 12.8 GB and took 46 s.
Cold logins then had a p50 of 1.1, 1.3 and 4.0 ms and a p99 of 3.6, 65 and 51 ms, against 1.0 and 38 ms in one run of release 0.1. The two worse runs were of earlier builds, and their cause was not found.
A save costs a login a second read.

## Leaving large values in the log

This was the plan, and would save the 170 B. It was not built, because a control showed that it loses. The WAL is fast only since it overwrites
recycled blocks. A value that stays needs blocks that were never written, whether the segment is kept or a second file takes the value, and
their first write also syncs metadata. Five plain writers each synced 1,500 batches a second of 32 KiB, three in ten with a value of 32 KiB more. Ranges over three alternating runs:

| Writers | p50, µs | p99, µs | CPU per sync, µs | KB per sync |
|---|---|---|---|---|
| Overwrite, and store no value | 406-482 | 877-1,186 | 53-79 | 42.7 |
| Overwrite, and another thread copies the value (chosen) | 454-463 | 1,649-1,680 | 73-79 | 52.6 |
| The value goes to a second file before the batch | 509-557 | 1,955-2,396 | 103-118 | 46.4 |
| All goes to allocated, unwritten blocks, as if segments were kept | 765-940 | 1,521-1,701 | 105-132 | 49.1 |
| Overwrite, while another thread fills segments with zeros | 487-517 | 1,907-2,106 | 82-92 | 85.5 |

The third and fourth could not keep the rate. They save 12% and 7% of the bytes, and cost more CPU and latency than the copy.
The last two rows are also why new segments are still filled: that ends after the first cycles, and otherwise the median sync doubles for as long.

So 900 B is out of reach at this cycle: the WAL alone has 740. LZ4 shrinks batches of 64 KiB to 0.77 at 1.07 ns/B, which would save 170 B for
0.8 µs on the commit path. It was not added, since CPU is the tighter budget.

## Smaller changes

| Change | Result | Kept |
|---|---|---|
| Drop overwritten pairs with a hash table, prefetch, and skip the common prefix before the sort | 0.93 to 0.87 µs in the test program, within its noise | Yes |
| Overwrite unused files instead of deleting them | Plain writers beside 100 MB/s of files: sync p99 1.1 to 2.5 ms against 1.6 to 3.2. In the main job the store's kernel time was 0.72 and 1.27 µs against 1.27 and 1.12, and no latency differed | Yes |
| Spread a batch's writes evenly, or write 64 KiB at a time | No gain in the same control | No |

## Restart

A paced checkpoint stored all metadata at its end, so the WAL held up to 1.9 cycles, all of which recovery applied. Now each batch stores the metadata of its shards, and the cursor
follows the previous checkpoint's captures. A node with 512 MiB cycles read 650 MB and listened after 1.9 to 2.3 s, with 400 shards. With the WAL read beside its replay, 560 MB took 1.3 to 1.7 s. The disk was too small for cycles of 1 GiB on five nodes.

The first version made `power_loss.py` send 10 snapshots. Recovery rebuilt the WAL's index from the logs' ends, and stored metadata had moved those past what an absent follower needed.
Checkpoints now store the whole index. The simulator's seeds had passed, since a snapshot is correct too.

At 100,000 operations/s that script still took 6.0 s with cycles of 1 GiB, and 2.3 s with 512 MiB. A smaller default would cost the peak 130 B and 0.5 µs, so only a light load gets the
short cycle, of 3/8. It then took 1.5, 1.7 and 1.9 s. By the first table it pays about 1 µs per operation for that.
