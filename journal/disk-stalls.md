# Stalls of the WAL and of cold loads behind the record store

## Problem

With data beyond memory, strong p99 rose from about 4 ms to 15 to 47 ms whenever RocksDB compacted, and
cold logins slowed as sorted runs accumulated. The guess was the compaction's bandwidth.

## Cause

It was the *end* of a compaction. The file system is ext4 mounted with `discard`, and a test program
showed that deleting a file of 1 GiB holds up every sync on the device for 31 to 125 ms. Truncating the
same file in steps of 4 MiB held up none for more than 6 ms.

## Options

One replica in a memory cgroup of 768 MiB, `cold_logins.toml`. Single runs, on a machine with other work.

| Option | Result | Kept |
|---|---|---|
| Delete table files and WAL segments in steps of 4 MiB | Strong p99 during compactions 4 to 5.6 ms | Yes |
| A rate limit on compaction, of 32 MiB/s plus eight times the ingestion rate | Strong p99 5.6 ms with it and 3.9 ms without | No |
| Direct I/O for reads | No gain | No |
| Direct I/O for ingestion and compaction, which leaves the page cache to loads | Not measured apart | Yes |
| A table property with each file's key range, so that a load skips files of other shards | Not measured apart | Yes |
| Blob files for values above 4 KiB | 16.4 GB written instead of 22.3 GB, but login p50 1,183 µs instead of 743. At 300,000 operations/s of the main job, 39,900 per core-second against 39,300 | No |

With the kept options, login p99 was 1.4 to 2.9 ms. Commit `b2336f6` has all options behind environment
variables, and its successor removes the others.

## The collapse during the first checkpoint

Runs of the main job at 300,000 or 400,000 operations/s often had seconds of timeouts, 25 to 45 s after their
start, even on a machine without other work. The time matched the end of the first checkpoint, so the guesses
were the removal of WAL segments, a starved store thread and the scheduler. All were wrong. The disk's
counters showed no discard, and ten plain writers without TandemKV showed the cause: asked for 710 MB/s, the
virtual disk fell to 370 to 470 MB/s for 17 to 27 s at a time, in each of three runs of a minute. Between
those periods it wrote up to 1.7 GB/s.

At 300,000 operations/s, the WALs take 250 MB/s. Until the first recycling the zero fill took as much again,
and a checkpoint 550 MB/s on top. The nodes cannot make the disk faster, but they can leave it to the WAL. To
compare designs, a cgroup limited the nodes to 430 MB/s for 25 s of a run of 45 s:

| Change, each on top of the last | Failed operations of 13.5 million |
|---|---|
| None | 573,000 |
| Table files are written in requests of 256 KiB instead of 1 MiB (`821c335`) | 317,000 |
| A segment is not filled when the spare space is short (`eed4c5f`) | 97,000 |
| A checkpoint is spread over 8/9 of the WAL's cycle instead of half (`2545ff8`) | 22,000; 131,000; 90,000 |
| A checkpoint pauses while WAL batches are late (added in `9242735`, removed in `7fcfb88`) | 84,000; 56,000 |

The fourth line shows the noise, which hides its own gain and that of the pause. The pause could also
double the WAL, so it was removed.

Without the cgroup, in three alternating runs of 60 s, the three kept changes lowered the typical strong p99
during a checkpoint from 6 to 13 ms to 5 to 7 ms. The p99 of a whole run is still set by the disk's slow periods:
17, 590 and 1,491 ms before, with 3,146 failures in the last, and 377, 524 and 236 ms after, with none. Requests
of 128 KiB alone had no failure in six runs of 45 s, where 1 MiB had failures in two of three. 256 KiB was chosen
because a thread writes synchronously, and 128 KiB would cap it at 128 MB/s on a disk with a latency of 1 ms.

The longer spread costs WAL space and replay: up to 1.9 instead of 1.5 times `checkpoint_wal_bytes`.
