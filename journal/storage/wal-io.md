# How the WAL reaches the disk, and how it recognizes damage

## Problem

A node commits thousands of batches per second, and all five replicas pay for each. The write must
cost little CPU and must never block the event loop.

## The write path

A test program wrote to a pre-written 32 MiB file on ext4 (virtio disk with a write-back cache and
no FUA, 32-core VM with other work running) while its main thread polled for the completion.
Ranges over three alternating runs of 800 writes, in µs per write:

| Method | Size | p50 | p99 | On the loop | Writer thread CPU | Kernel workers CPU |
|---|---|---|---|---|---|---|
| Thread, `O_DIRECT \| O_DSYNC` (chosen) | 4 KiB | 116-190 | 304-435 | 0.5-3.4 | 41-59 | 19-28 |
| The same | 512 B | 129-200 | 267-382 | 0.5-4.1 | 38-64 | 21-22 |
| The same | 32 KiB | 140-186 | 270-404 | 0.6-2.6 | 55-62 | 19-23 |
| Thread, buffered `O_DSYNC` | 4 KiB | 134-160 | 247-453 | 0.4-3.9 | 54-61 | 19-33 |
| io_uring | 4 KiB | 134-3,998 | 4,004-4,071 | 20-69 | 0 | 55-88 |
| Linux AIO | 4 KiB | 129-161 | 1,306-4,065 | 16-31 | 0 | 49-62 |

The guess was that io_uring would win by saving two context switches. It moves the cost instead: the
total is 65 to 90 µs for most runs of every method, and the submission runs on the loop. Both
asynchronous interfaces also had a 4 ms tail. The likely cause, not confirmed, is that the kernel
worker that issues the flush waits for a scheduler tick behind the polling thread on the same core.
They would look cheaper in a per-process CPU figure only because kernel workers are not counted there.

512-byte writes were no faster, and on this disk, whose physical sectors have 4 KiB, they rewrite
sectors that hold durable data. Blocks are therefore 4 KiB. Buffered writes cost about the same at
this size, but fill the page cache with data that is never read.

The cost is per write, not per byte, so the number of batches is what the node should minimize.

The finished WAL, on the same machine at a load average of about 25, so these are noisy:

| Case | Result |
|---|---|
| 2 KB batches, back to back | p50 0.18-0.75 ms, p99 2-11 ms, 72-172 µs of thread CPU |
| 30 KB batches, with segments being created and recycled | p50 0.33-0.43 ms, p99 1.7-3.1 ms |
| 120 MB batches | 0.31 s into recycled segments, 0.56 s into new ones |
| First start | 7-13 ms |
| Recovery | 150 MB in 0.35 s |

## Telling a torn tail from corruption

Each header names the end of the preceding batch, and its checksum covers its own position and the
log id. Because one batch is written at a time, any valid header that names a later end proves that
the unreadable batch had been durable. Batch numbers were the first idea. They fail after damage,
when recovery cannot know the highest number on the disk; positions never repeat.

Three mistakes were made on the way:

- **Searching only the next segments for later batches.** A batch that spans five segments hides its
  successor. Every segment whose first header is valid is now searched, and so is the one after it.
- **One empty batch as the evidence that keeps an old cursor Damaged.** The randomized crash test
  corrupted exactly that block and cut the power (seed 36), and the disk came back as Unknown. There
  are now two.
- **Assuming that a checksum chain keeps a torn tail dead.** It does not: a later torn write of similar
  data can supply the missing block while the old header survives. Recovery overwrites that header
  before it returns.

## A fuzzer forged a checksum

The WAL fuzzer aborted once in CI, on a header with version 255 and a valid 64-bit checksum. libFuzzer traces comparisons, and had copied the expected checksum into the damage.
Refusing such a WAL is right, since treating it as damaged would discard a newer program's data. Aborting was not: recovery now returns an error and writes nothing.
The fuzzer writes other versions on purpose and checks that. It also masks its damage bytes, because a forged payload checksum would fail any reader.
My first mask inverted the bytes, and a review noted that libFuzzer also negates integers. That review found the changed test as strict as before.
Each of the three fuzzers then ran for 200 s in 4 to 14 processes, with the first mask, without a failure.

## io_uring, a second time

With one core per node, the WAL's thread takes 8% of the core at 1,300 writes per second, and kernel workers 2% more. An earlier probe had io_uring at half of the thread's
cost, without counting kernel workers. So the ring was built (`687730cd`), and removed again (`d8af7df0`). Model-labelled; Linux 7.3.

**It blocks the loop when the disk stalls.** ext4 updates the modification time inside the submission, even a non-blocking one, and that waits for the journal.
The probe wrote every 10 ms to ext4 with a journal, on a loop device that stopped for 50 ms or more at a time, beside another program's syncs. The longest hand-over of a write, in three alternating runs of 150:

| | Longest call on the loop, ms |
|---|---|
| `io_uring_submit` | 4.0; 2.0; **131** |
| Waking the thread | 0.07; 0.04; 0.5 |

That alone rules it out: today a stalled disk delays no causal request. `IOSQE_ASYNC` would avoid it by handing each write to a kernel thread, which is the present design.

**It wakes a worker for each write anyway.** 8 KiB, 1,000 writes per second, three alternating runs. The loop never sleeps, and shares the core that takes the disk's interrupts, as on a machine of one core.

| Target | | Worker wake-ups per write | CPU time of the workers, µs | Write p50, µs |
|---|---|---|---|---|
| Disk with a volatile cache and no FUA | Thread | 2.8 to 3.2, and 1.1 to 1.2 of kworkers | 102 to 119 | 203 to 235 |
| | Ring | 3.1 to 3.4 of kworkers | 95 to 103, besides the submission | **3,946 to 3,975** |
| The same without `O_DSYNC`, standing for a disk without such a cache | Thread | 1.8 to 2.0 | 37 to 67 | 102 to 141 |
| | Ring | 0.1 | 0; the submission takes the loop 28 to 43 | 98 to 116 |
| tmpfs | Thread | 1.0 | 9 to 13 | 50 to 58 |
| | Ring | 1.0, of io_uring's own thread | 15 | 60 to 63 |

A kworker issues the cache flush. It runs on the core of the interrupt with the default time slice, so it waits for a tick behind a busy loop. That confirms the guess above.
With five nodes on five cores at 70,000 operations/s (one run each, beside other work), the kworkers of all five took a quarter of one core, and drove its loop away.
The sync p99 was 18 ms with the ring and 5 ms with the thread, and the cores were busy for 47 and 51 µs per operation, with 5,100 and 6,700 syncs per second.

The ring could pay only on a disk without a volatile cache, under a file system whose submissions never block. Its gain there would be at most 25 µs per write, or 2.5% of a core.

## The interval between writes

An idle VM, three runs of 14 s each, five nodes on five cores, with clients on TCP. The dense shape ran on the disk at 65,000 operations/s, beyond its limits, and the small one on tmpfs with 250 µs added per write.

| Interval | Dense: syncs/s | WAL thread, µs/op | Causal p99, ms | Strong p50, ms | Small: strong p99, ms |
|---|---|---|---|---|---|
| Twice a write, at most 500 µs | 6,800 to 7,000 | 11.3 to 11.9 | 9.3 to 25 | 1.3 to 1.4 | 1.10 to 1.15 |
| Twice a write, at most 1 ms (kept) | 6,100 to 7,200 | 10.2 to 10.7 | 2.8 to 4.8 | 1.2 to 1.5 | 1.10 to 1.15 |
| 1 ms | 5,500 to 6,600 | 9.6 to 10.1 | 2.6 to 15 | 1.4 to 1.7 | 1.09 to 1.17 |
| 2 ms | 5,300 to 5,500 | 8.5 to 9.0 | 3.2 to 5.1 | 1.8 to 1.9 | |

500 µs gains nothing in these shapes. The interval hardly sets the rate. The probable reason: with fewer than about 4,000 strong requests per second, `BatchTimer` takes the waiters for one sequential caller, and starts a write for each.
Telling callers apart by their connections might save a third of the writes. It is not built. The cost is per write, so the copy and the checksum were left alone.

## Fewer writes on a crowded core

The guess above was wrong for the dense shape: the interval did set the rate, since twice a write was often only 0.6 ms. A write costs its thread about 90 µs, of which 18 notify the virtual disk and 15 switch contexts; no other function has more than 5%.
Each node has five or more waiters per millisecond, as a leader or a witness, so choosing which replicas write early would save no write. Only a longer interval does.

Five nodes on five cores with one disk and datagrams. One run per column, which [switched between the variants](long-steps.md#method). Cells have the causal and the strong p99 in ms, and the WAL thread's µs per operation.

| Interval | `peak.toml`, 20,000 per core, busy VM † | `peak_recipes.toml`, 20,000 per core, idle VM | `peak.toml`, 28,000 per core, idle VM |
|---|---|---|---|
| Twice a write, at most 1 ms | 1.02; 3.6 (6.6) | 1.28; 4.6 (6.0) | 4.1; 11 (3.8) |
| 1 ms | | 1.15; 4.6 (5.7) | 3.8; 11 (3.8) |
| **1.5 ms (chosen)** | 0.51; 3.6 (3.8) | 0.90; 3.8 (4.6) | 3.1; 9.2 (3.1) |
| 2 ms | 0.48; 4.1 (3.0) | 0.77; 4.1 (4.2) | 1.7; 5.6 (2.8) |
| 2 ms, also for log entries † | | 0.83; 4.6 (3.6) | 1.4; 5.6 (2.5) |
| 1.5 ms, at the same instants on all nodes | 0.51; 3.8 (3.5) | | |
| The first, with no loop pinned | 2.3; 6.7 (5.4) | | |

† Log entries waited as long, which breaks the bound of `batch_window`. In the product only witness records do, and an entry starts a write within 1 ms.

2 ms is better beyond the limits, but leaves less of the strong limit to a real network. The strong median rises by 0.25 ms at 1.5 ms. With a sixth core the longer interval [cost the recipes 1 ms of strong p99](long-steps.md#placement),
so it applies only while the WAL's thread has no other core and the two use half of it. Callers that mostly wait for the WAL would only be slowed, so it also needs four causal requests per strong one (`WriteSpacing`).

**Five cores still do not beat six,** and no full run was made on them. The guess that they would serve a fifth more per core ignored that the sixth core's work moves to the loops: at 28,000 per core they were 98% busy.
Longer checkpoint cycles were not tried, since the store's cost for deferred effects does not depend on them, and a restart would replay more.
