# Other sessions' latency while a node returns

## Problem

With a node killed and restarted at 300,000 operations/s, sessions on an unaffected shard had 3.6, 0.7 and 18 times their earlier causal p99
during the rebuild. The target is 2. The guess was that catch-up and snapshot chunks lengthen the leaders' loop iterations.

## Most of it was the generator

A profile of all cores showed three generator threads, each fully busy, with a delay of their own of 1.2 to 2.1 ms at p99. The p99 before
the kill was 1.6 to 3.4 ms, where the main job's sweep has 0.35 ms with ten threads. With ten, it is usually 0.3 to 0.7 ms. The section now uses ten,
which also makes the limit of 2x tighter.

## The rest

A temporary probe logged every iteration above 0.6 ms, and a profile was cut to those intervals, in three runs. During the rebuild they held the same functions as before
the kill: prefetching, completions and socket calls. `memmove` rose from about 2% of the samples to 3 to 6%, and no snapshot function was among the first 16.
Long iterations came in bursts before the kill too, with up to 970 per second against 700 in the rebuild. They look like a slow host, which was not proven.

The p99 in the rebuild as a multiple of that before the kill; each group ran alternately:

| Design | Ratios | Median | Highest p99, ms |
|---|---|---|---|
| Unchanged | 1.0, 0.9, 1.8, 9.5, 1.9, 5.5 | 1.9 | 5.4 |
| `follower_window_bytes` of 32 KiB | 1.3, 3.0, 1.8, 0.9, 1.7, 1.3 | 1.5 | 1.2 |
| Snapshot chunks of 64 KiB at 50 MiB/s | 0.6, 0.9, 0.9, 2.7, 1.3, 1.4 | 1.1 | 1.1 |
| | | | |
| Unchanged | 2.7, 0.8, 0.1, 1.4, 1.2, 1.2, 0.4, 1.8 | 1.2 | 1.3 |
| Committed entries are sent only while the connection has under 128 KiB queued (`829f516`) | 0.8, 1.3, 1.9, 2.1, 1.1, 2.0, 0.3, 1.5 | 1.4 | 1.1 |

The first group suggested that smaller bursts help. But the unchanged build's medians differ as much between the groups, and it reached 4.8 in a phase without
any rebuild. The pacing was removed (`f779ef3`). The two settings stay as they were: the small window limits a shard's throughput at a longer round trip, and
the slower snapshots would lengthen outages that already wait for them ([recovery-after-power-loss.md](../protocol/recovery-after-power-loss.md)).

At `9122409` the ratios were 0.8, 2.1 and 0.4.

## At 900,000 operations/s

Three runs had 0.5, 2.6 and 1.6 in the first 2 s of the rebuild, and 18, 20 and 9 in the next 7 s. The last two were profiled. The ten WALs alone keep the one disk
busy 100% of the time, at 1.2 to 1.3 GB/s. The p99 rises when the store's write threads appear in the profile, about 4 s after the restart; they write checkpoints and snapshots.
The disk then takes 1.4 to 1.6 GB/s, its sync p99 reaches 0.9 s, and the backlog grows from about 700 entries to 10,000 and 23,000. The loops' top functions are the usual ones.
This is the limit that also fails the peak target ([disk-stalls.md](../storage/disk-stalls.md)). Nodes with their own disks were not tried at this rate.
