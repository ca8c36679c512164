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
