# Writing checkpoints to RocksDB cheaply

## Problem

Every replica writes every dirty cell at each checkpoint, so CPU per cell, compaction included, counts
five times in operations per core-second.

## Method

A test program loaded a store of 16 shards through `RecordStore`, then wrote checkpoints that each
overwrote 4 cells in 40 to 50% of the records, and waited for compaction after each. CPU is that of all
background threads. Values compress to about two thirds. Each figure is one run on a shared 32-core VM;
repeating one configuration gave 2.8 to 3.4 µs, so differences below 20% mean nothing. Debian's
RocksDB 7.8 is built with assertions, in the static library too.

## Ingestion or memtable

400,000 records of 8 cells of 20 to 120 B, 16 checkpoints, universal compaction:

| Write path | µs per cell |
|---|---|
| Unsorted `WriteBatch`, then flush | 6.8 |
| Sorted `WriteBatch`, then flush | 4.2 |
| `std::stable_sort`, table file, ingestion | 3.6 |
| Sort on cached 8-byte digits, table file, ingestion (chosen) | 2.8 |
| The same without compression | 2.9 |
| The same with LZ4 in every run | 3.4 |
| The same with 1 MiB of compaction readahead | 3.2 |

LZ4 in the oldest run alone made the store 17 to 23% smaller at no measurable cost.

## Leveled or universal

30,000 records of 60 cells and 31 KB, 20 checkpoints:

| Compaction | Batches | µs per cell | Write amplification | Warm load, CPU µs |
|---|---|---|---|---|
| Leveled, defaults | One per shard | 17.9 | 19.4 | 111 |
| Leveled, defaults | Across shards | 13.1 | 13.8 | 173 |
| Leveled, 64 files in level 0 | One per shard | 12.2 | 11.6 | 436 |
| Leveled, 32 files, base level of 32 MiB | One per shard | 8.4 | 5.3 | 363 |
| Universal, 24 runs | One per shard | 4.4 | 3.3 | 310 |
| Universal, 8 runs | Across shards | 2.8 | 2.3 | 225 |

A checkpoint touches nearly every table file and changes little of each, so leveled compaction mostly
rewrites unchanged cells. The price of universal compaction is up to twice the CPU for loading a record
that was changed in many checkpoints, and temporary disk space. Such a record is normally in the cell
cache already.

The universal runs above used the default limit of 200% extra space. With 50%, 20,000 records and 40
checkpoints, and every file entering at level 0 (see below):

| Runs, size ratio | µs per cell, one batch per shard | µs per cell, batches across shards |
|---|---|---|
| 8, 1% | 10.2 | 6.2 |
| 12, 20% (chosen) | 8.0 | 4.6 |
| 12, 20%, at least 4 runs per merge | 7.7 | 5.4 |
| 24, 1% | 7.2 | Not run |

Each batch is a sorted run, so a checkpoint should fill its batches across shards.

## Loads

Cold loads of 31 KB records, one at a time, from a 610 MB store after its pages were dropped from the
page cache. Ranges over four runs at a load average near 50, so the p99 is mostly noise:

| Reads | p50, µs | p99, ms |
|---|---|---|
| 16 KiB blocks, default readahead | 494-613 | 5.4-9.7 |
| Readahead of 32 KiB from the second block (chosen) | 307-459 | 2.4-4.6 |
| Readahead of 32 KiB from the first block | 260-368 | 3.4-5.8 |
| 32 KiB blocks | 324-611 | 1.4-6.2 |

The last two make every small record read 32 KiB. With 256 loads outstanding, 8 threads completed about
93,000 warm or 28,000 cold loads per second of 800 B records, at 70 and 134 µs of CPU each, with the
default readahead. The loop makes one system call per burst, because each woken thread wakes the next.
A store of 1.5 GB opened in 0.02 s; no larger one was measured.

## Surprises

- Ingestion under universal compaction can give a file the sequence number of an existing level. By
  reasoning, not by a test, two versions of a key could then share a number. Holding a snapshot during
  the call forces a new number and level 0. The cost is that a bulk load is compacted too: 32 s of CPU
  for 2.2 GB.
- Ingestion ignores write stalls, so the writer polls for them.
- The inputs of a compaction that ends during an ingestion stay on disk until the next compaction. A test
  of space reclamation hung on this intermittently. Re-enabling file deletions after each ingestion removes them.
- `SuggestCompactRange` did not reclaim a deleted range in a store with only level 0, and `CompactRange`
  rewrites the whole store under universal compaction. Deleted shards wait for the next full compaction.
- With `create_if_missing`, a store that lacks its `CURRENT` file would open as an empty one.
- Nice 19, RocksDB's own low priority, gives a thread 1.5% of a core that a busy loop shares. Nice 10
  gives it 10%.

## Many shards in one store

The main job at 300,000 operations/s on 5 nodes with 400 replicas each, 40 s, one run each. CPU and
bytes are one node's.

| Sorted runs before a compaction | Compaction CPU | Bytes written, with the WAL | Strong p99 |
|---|---|---|---|
| 12 | 28.7 s | 9.4 GB | 164 ms |
| 12, file deletion limited to 200 MiB/s | 28.4 s | 9.3 GB | 131 ms |
| 80 | None within the run | 6.5 GB | 16 ms |

A checkpoint of 400 shards is about 20 batches that do not overlap, and RocksDB counts each as a
run. The limit is now 12 plus a quarter of the node's replicas, up to 96. That defers compaction as
much as it avoids it; the long run in docs/performance.md includes it. The guess that deleting large
files caused the slow syncs was not confirmed, so deletion is not limited. Blob files for large values
were switched on in one run, but no compaction ran, so they are unmeasured.

Raising it to 72 for 16 shards (`34ced78`) was a mistake, and was reverted. With 2 million players and
the default cache, which they outgrow, a run with a leader crash at 200,000 operations/s had 37,343
failures and a causal p99 of 803 ms, against 94 and 38 ms with 16 runs (side by side, one run each).
The likely cause is that a cold load pays for every run, overlapping or not. Nodes with hundreds of
replicas therefore need a cache that holds their active records.

Checkpoints also used to run at full speed, and now spread their shards over half the time to the next
one. The first version of that could keep a node whose WAL was full out of service for a minute: it
took no entries, so its WAL did not grow, so the checkpoint was never behind (simulator seed 9003690).
