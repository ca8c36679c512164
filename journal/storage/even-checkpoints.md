# Checkpoints that leave the disk and the loop to requests

## Problem

Checkpoints were paced only between shards, each batch was written at full speed, and the WAL freed and refilled segments in every cycle. Followers copied each effect twice on the loop.

Unless stated otherwise, runs had three nodes on five cores of an 8-core VM, 240 shards, and `peak.toml` at 200,000 operations/s for 30 s, with three alternating runs.

## The disk

| | MB/s per 100 ms: median; 90th percentile | Discarded MB | Bytes per operation | Strong p99, ms (stolen cores) |
|---|---|---|---|---|
| 0.2.0 | 99; 345 to 379 | 399 to 490 | 782 to 844 | 3.9 (0.03), 7.9 (0.30), 6.7 (0.22) |
| Paced within shards, segments kept, the new table store | 103; 317 to 334 | 3 | 775 to 786 | 2.8 (0.03), 4.5 (0.19), 3.8 (0.07) |
| Each batch is spread over time too | 152; 188 to 198 | 3 to 46 | 770 to 784 | 4.6 (0.20), 3.9 (0.11), 4.6 (0.11) |

The p99 follows the stolen time, and the last two lines include other work on batching and trades. So one process switched the spreading every 2 s. The mean of the strong p99s of 100 ms
was 3.04 ms with it and 3.27 without, and 5.55 against 5.63 with four times the saves. **The guess that bursts set the p99 was wrong for a disk with bandwidth to spare.**

What does set it is a disk that loses bandwidth for seconds. A preloaded library passed all nodes' writes through one queue of 115 MB/s, 1.2 times the WALs' rate, for 3 s in every 10.

| | Strong p99, ms |
|---|---|
| The store writes on | 102, 426, 139 |
| It pauses between transfers while a WAL write takes three times as long as usual, and for eight times that duration | 14, 69, 23 |

An [earlier pause](disk-stalls.md) showed no gain. This one acts within 256 KiB, and the backlog bounds it. It cannot help a disk that is slower than the WAL alone.

| Not kept or not built | Reason |
|---|---|
| `SCHED_IDLE` for the store's threads | WAL threads waited 0.44 to 0.48 µs per operation for a core, against 0.33 to 0.35 (two runs each) |
| Compressing the WAL | The workload's values are incompressible |
| Tables that refer to large values in the WAL | An estimated sixth of the disk bytes, but it ties segments to the store's garbage collection |
| Never filling segments | A steady load creates none, and each write to an unfilled one needs a journal commit |

## The loop

These ratios are of the loops' time at fixed iterations of a virtual clock, with five nodes and **no checkpoints**. Their noise is about 3%, with outliers.

| Change | New over old | Kept |
|---|---|---|
| A deferring follower shares the log's memory, and appends a run with one copy. Busy followers run their timers at every eighth tick | 0.985, 1.003, 1.002 | Yes. The store's thread now makes their pairs, which was about 1% of a profile of the loops with checkpoints |
| The timers alone | 0.85, 0.99, 1.03 | Yes |
| Prefetching only what an Append touches (`6f0b529`, removed in `0ec0225`) | 0.98, 1.00, 1.00; later 0.94, 1.00, 1.02 | No |
| `RaftEvents` as bit fields. Its return took 88% of the samples of the Append handler, waiting for earlier stores | Not measured apart | Yes |

So the copy was not the cost: the log now takes the cache misses that the buffer took.

Followers still decode each entry's header and keep the client table. Moving that to the store's thread would save an estimated 4 to 7% of the loops, but witnesses, markers and candidates
all need the table exactly, and would have to wait for it. Leaders and successors still write back from the cache. Deferring their entries too would take about 3% off the loops by estimate,
and give up the cache's merging of overwrites.

## Remaining cost

A candidate that is not the successor cannot apply entries that a checkpoint has selected. The checkpoint then runs at full speed, but with one or two replicas per node such a selection nearly always exists.
