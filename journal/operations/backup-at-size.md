# Backups at size

## Problem

A backup was one uncompressed file from one thread. Before its first byte, all replicas hashed all of their data, so 3 TB cost 18 TB of reads with five replicas,
at full speed beside the players' logins. Restoring one player meant reading the whole file twice.

## Options

| Question | Option | Result |
|---|---|---|
| Layout | A directory with a file per shard and a manifest | Not built. Several machines would need a shared file system for the manifest, and scripts that copy one file would break |
| | Self-describing parts, each with interleaved blocks and a final index | Chosen. It is written sequentially, so a pipe works, and completeness follows from the files alone |
| Contents | Cells or table files | Not built. A restore would be faster, but bound to the shard count and the cell layout |
| | Operations | Kept. Backup, export, import and rollback then share one stream and one loader |
| One cut for many processes | A coordinator that starts them | Not built: it needs remote execution |
| | The nodes store the cut under a name | Chosen. A failed part cannot be repeated alone, since it frees each shard's snapshot once it has read it |
| Verification | Hash the chunk at a second replica while the first sends it | Chosen: 2 reads per byte, where there were 1 plus the number of replicas. Chunk boundaries depend only on the contents, so replicas agree on them |
| Yielding | A rate in bytes | Not built: it needs a setting per kind of disk |
| | A quarter of the time, one read at a time | Chosen. A slow or busy disk lowers the rate by itself |

## Measurements

`time_backup.py` on 8-core VMs, with 3.1 GB on 3 nodes; [feature-figures.md](../measurement/feature-figures.md#backup) has the method and the final runs. The hosts became busy during the
series, so **the rows are not an alternating comparison**, and the gain of each change by itself is not established.

| Version | Backup | File | Causal p99 alone | Beside it | Restore |
|---|---|---|---|---|---|
| Parallel, not yielding, sharing all 8 cores with the nodes | 15 s after the load, then 7.0 to 8.3 s | 1.78 GB | 0.6 to 0.9 ms | 5.3 to 7.2 ms | 35 s |
| 0.2.0, on 2 cores | 53 to 56 s | 3.14 GB | 7 to 442 ms | 58 to 705 ms | Cut off by the run's time limit |
| Parallel, not yielding, on 2 cores, directly after that | 18 to 41 s | 1.79 GB | 65 to 360 ms | 58 to 901 ms | 43 s |
| Yielding, with 20 to 64 s stolen per run | 37 to 71 s | 1.78 GB | 17 to 57 ms | 10 to 82 ms | Cut off |
| Parallel, not yielding, with 4 to 40 s stolen | 10 to 14 s | 1.79 GB | 3.3 to 27 ms | 18 to 22 ms | 42 s |
| 0.2.0, its first two rounds, with 10 to 33 s stolen | 24 and 32 s | | 4.2 and 15 ms | 4.9 and 9.5 ms | |
| Yielding, on another VM | 21 to 72 s | 1.78 GB | 1.6 to 3.8 ms | 1.7 to 5.0 ms | 42 s |

The first row is why backups yield: at full speed they multiplied the p99 by 6 to 11. The script did not record stolen time for the next two rows, whose latencies are useless.
On three nodes, yielding gives back the gain in time over 0.2.0. Its limit is per node, so a larger cluster should be faster, which was not measured.
The restore was not profiled. Its three replicas share one disk, and each writes the data to its WAL and to its store.
