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

## The fill beside slow commits

With paced checkpoints, runs of 25 s at 400,000 operations/s had a worse strong p99 than 0.2.0: 174 and 705 ms against 24 and 31, in episodes of about a second.
The store had learned to pause while commits are slow, but the zero fill had not, and it now lasted for the whole of such a run.

The guess was that a commit waited for a segment whose fill could not be interrupted. A log of every commit above 40 ms showed no such wait: the time was in the write itself.
The episodes then stayed away for six runs, so the comparison used a preloaded library that limits all nodes' writes to 115 MB/s for 3 s in 10.
At 110,000 operations/s on two 8-core VMs, 15 s each:

| | Strong p99, ms | Highest causal latency, ms |
|---|---|---|
| 0.2.0 | 266 | 263 |
| Before | 158; 184; 336; 385 | 193 to 738 |
| A fill stops at once while commits are slow or the spare space is short | 37; 133; 160; 170 | 50 to 165 |

Without the limit, latencies were equal within their noise, and the nodes wrote 8% fewer bytes. That the real episodes have this cause is not established.

## The pause that stalled the checkpoints

The fill was not the cause. A trace of every WAL write, with each thread's bytes, showed the cause on a 32-vCPU VM at 400,000 operations/s on 8 cores.
The store [paused](even-checkpoints.md#the-disk) after a WAL write that took three times the lowest recent median plus 1 ms, for eight times its duration.
Under this load a tenth of the writes took over 4 ms. So the store wrote under half of its share for tens of seconds, the five WALs grew from 6 to 17 GB of new blocks,
and at the backlog's limit the store wrote at full speed. Those bursts prolonged the next pause. A WAL batch of tens of MB then took seconds, with a sync for each MiB.

Three changes were made together, and not timed apart:

- The detector is deleted. A store thread pauses for three times what its own transfer blocked beyond 2 ms, so it keeps a quarter of its speed.
- A queued batch no longer ends the pacing of its predecessor. A late checkpoint speeds up by a third per batch, and runs at full speed when it is 0.6 cycles late.
- Contiguous WAL fragments share a write and a sync, up to 4 MiB.

| Build | Seconds | WAL at the end, GB | Causal; strong p99, ms | Failed | Stolen cores |
|---|---|---|---|---|---|
| Before | 60 | 17.0 | Timeout | 1,945,648 | 0.69 |
| Before, never filling | 60 | 18.3 | Timeout | 1,999,815 | 0.68 |
| Before, on tmpfs | 30 | 15.1 | Timeout | 153,351 | 0.25 |
| After, on another VM | 54 | 13.4 | 15; 406 | 0 | 0 |
| The same with [undecoded entries](frame-followers.md) | 60 | 10.7 | 3.3; 182 | 0 | 0 |

The second host was faster, so these rows do not measure the gain. [release-comparison.md](../measurement/release-comparison.md) has alternating runs.

**What remains is the disk's sustained rate.** The run needs 580 MB/s: 310 for the WALs and the rest for tables. For about 20 s at a time the disk took only about 410 MB/s,
and the median WAL write rose from 0.5 to 5 ms. Plain writers with the same bytes and syncs then had a p99 of 132 ms over 45 s. The earlier control
had 4.5 ms over 15 s, and overwrote 1.5 GB. It now writes as many distinct blocks as the run.

One process switched between these options every few seconds. The figures are the median strong p99 of 100 ms, in two runs at 250,000 operations/s. None was kept.

| Option | With it, ms | Without | p99 of the WAL thread's wake-up, µs |
|---|---|---|---|
| The store's threads leave one of the three background cores to the WAL | 5.6; 9.2 | 6.1; 6.7 | 274; 246 against 299; 557 |
| `SCHED_IDLE` for them | 6.1; 6.7 | 6.1; 6.7 | 446; 749 |
| No pause between WAL writes | 6.1; 6.7 | 5.6; 7.2 | |

Not done: a node's first checkpoint frees no WAL before its end. So for about 15 s after the bulk load, the nodes fill new segments at up to 220 MB/s while they also store the loaded data.

## The pause and waits for a core

The pause first counted all time in which the thread did not run. A store thread has a nice value, so on busy cores it waits for one: at 300,000 to 400,000 operations/s for 1.1 to 1.2 µs per operation,
beside 2.4 to 2.7 µs of work. Each long wait then added three times as much sleep, in which the core could be idle. The pause now subtracts the scheduler's wait time. That follows from reasoning, and was not timed by itself.
