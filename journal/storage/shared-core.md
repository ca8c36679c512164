# One core per node

Model-labelled. Linux 7.3 with a tick of 4 ms, on a 32-vCPU VM.

## Problem

Five pinned loops needed eight cores. On the loop's core, a store thread at nice 10 gets a tenth of the time, but in pieces of a whole tick:
once the kernel has picked it, it runs until the next one. With five nodes on five cores at 80,000 operations/s, a trace of the scheduler
showed the loops runnable behind their own background threads, for more than 1 ms at a stretch, in 1.3% of the time. That alone exceeds a p99.

## Options

A probe has a loop with Poisson arrivals of 20 µs each, and a background thread that always has work, on one core. One run of 1.2 s each.
Cells give the p99 in µs, and the background's share of the core.

| Design | 50% load | 75% load | Share at 110% load |
|---|---|---|---|
| No background work | 441 (a sleeping vCPU wakes slowly) | 256 | |
| Nice 10, as before | 4,265; 41% | 4,682; 21% | 10% |
| The same, and the loop has a time slice of 100 µs | 3,178; 40% | 3,685; 21% | 10% |
| `SCHED_IDLE` | 105; 39% | 243; 16% | 0.4% |
| `sched_yield` every 20 µs | 116; 32% | 238; 14% | 0.5% |
| The same, with a time slice of 100 µs | 121; 33% | 239; 16% | 2.6% |
| Slices of 20 µs on the loop's thread | 106; **48%** | 245; **24%** | As the loop decides |
| The thread parks unless the loop sleeps | 120; 35% | 224; 15% | As the loop decides |
| The same, and the loop has a short time slice (chosen) | 114; 36% | 193; 19% | As the loop decides |

- **`SCHED_IDLE`** starves the store beside a saturated loop or any other program, and an unprivileged thread cannot leave that policy when its backlog grows.
  A real loop batches more as it gets busier, so it stops sleeping well before its capacity. With real nodes the p99 was 3 ms.
- **`sched_yield`** needs no help from the loop, but this kernel charges a whole time slice for each call, so the store starves too. Older kernels do not.
- **Slices on the loop's thread**, as in Seastar, save the context switches, which are a fifth to a quarter of the store's time. The store takes about a tenth of a core, so that is 2 to 3% of the core.
  They need every open, rename, sync and lock of the store to be asynchronous, and a second mode for machines with spare cores. One forgotten blocking call would stop the node on a hung disk.
  An earlier prototype with a coroutine and blocking writes on tmpfs cut the causal p99 on five cores to about 0.4 of the threads'. It was not completed.

## Design

The store keeps its threads and its blocking code. `yield_if_due` in each of its loops counts work, and about every 6 µs asks the `BackgroundGate`.
A thread on another core than the loop's goes on. On the loop's core it parks, unless the loop waits, or has granted a slice.

- The kernel does not always let the woken loop preempt, so the thread polls the loop's epoll descriptor every 25 µs, and knows its timeout.
- A slice is a timed wait of the loop. If the thread blocks on the disk meanwhile, the loop loses that one slice, and grants no other until a thread parks again.
- The minimum share grows from a sixteenth to a third with the square of the checkpoint's backlog. Merges need no signal of their own: under pressure the batches wait for them, which raises that backlog.
- Once writers are slowed, the share grows to a half, and slices to 1 ms.
- Idle time counts toward the share, so a loop that often sleeps grants nothing. Unused credit is dropped, since spending it later would be a stall.
- A loop that joins a thread, or waits for its lock, completes no iteration. After 20 ms the threads ignore the gate.
- Loads and WAL writes are not gated: requests wait for them, and they run for tens of µs between blocking calls.
- Such a thread does not always preempt a loop that never sleeps. So every 200 µs that loop reads its CPU clock, which makes the kernel check its time slice. In a probe, the p99 of a WAL write fell from 3.0 to 3.7 ms to 1.1 to 2.0.
  In the overloaded dense runs below, the causal p99 was 2.8 to 4.8 ms with it, and 3.4 to 5.6 without.

The thread that measures the disk was a surprise: at nice 0, it caused a seventh of the long waits. It is gated too.

## Result

Five nodes on five cores, dense shape, 80,000 operations/s, data on tmpfs with 250 µs added per WAL write. One trace of 5 s each, with pinned loops in both:

| Share of the time in which a loop waits for its node's background threads | Without the gate | With it |
|---|---|---|
| Waits above 1 ms | 1.31% | 0.00% |
| Waits of 0.25 to 1 ms | 1.03% | 0.26% |
| Shorter waits | 0.10% | 0.65% |

On an idle VM, against the parent of `de24c20d`, whose loops are not pinned on five cores. Three alternating runs of 10 to 18 s, with frequent checkpoints, few merges, and clients on TCP. Another cluster ran beside each. No full run was made.

| Five nodes on five cores | Before: causal; strong p99, ms | After |
|---|---|---|
| Dense, 60,000/s, tmpfs with 250 µs per WAL write | 1.68 to 1.92; 4.2 to 4.8 | **0.78 to 0.80; 2.4 to 2.5** |
| Dense, 45,000/s, one shared disk | 1.31 to 1.60; 4.0 to 4.5 | 1.55 to 1.62; 4.4 to 4.7 |
| The same at 65,000/s | 1.8 to 2.1; 5.2 to 5.9 | **2.8 to 4.8; 7.2 to 11.5** |
| 36,000 causal operations/s and 10,500 cold logins/s (strong) in bursts, tmpfs | 4.6 to 6.0; 12.3 to 13.7 | 2.6 to 3.7; 6.0 to 7.9 |
| Saves of 30 KB far beyond capacity, tmpfs: completed per second | 4,417; 5,618; 6,043 | **3,759; 5,512; 5,309** |

**On the shared disk it gains nothing, and loses near saturation.** The suspected cause is that one loop is pinned to the core that takes the interrupts and the kworkers of all five WALs, about 6,800 syncs per second,
where unpinned loops took turns. [Later runs](../measurement/capacity.md) confirmed that this core is saturated. Machines with their own disks would not have it. [Fewer syncs](wal-io.md#fewer-writes-on-a-crowded-core) later halved the causal p99 there, and unpinning the loops doubled it.

**Overloaded saves are 2 to 15% slower.** The cores are 4.8 to 4.9 busy instead of 5.0, and a loop that never waits for the store sends more packets per save. A cap of a third with short slices lost 14 to 16%, on a busy VM.

**That is not resolved.** Later runs on a busy VM, with 18,000 saves of 30 KB offered per second for 30 s on tmpfs, completed 13,556, 16,506 and 10,181 per second with `3fa47af`, and alternately 10,063, 10,860 and 11,755.
The store's congestion pause took parked time for a slow disk. That is fixed, but switching the fix within one run showed no clear gain (10,516 against 10,308).
Two more runs switched between these variants, every 2 and 5 s:

| Variant | Saves per second |
|---|---|
| The highest share is a half; two thirds; three quarters | 13,234; 13,033; 12,997 |
| Pinned; no thread pinned; a share of four fifths | 9,928; 9,741; 8,958 |
| Loops pinned, and the store on any core | 11,566 |

The last gains because a thread is not gated on another node's core, where it delays that loop for a tick. So it is not in the product. It would need a gate that the nodes of a machine share.

## What failed

- **Gating loads** (`8343f192`, removed in `c3f03baa`). Load threads that went from job to job parked too, with a third of the core. In the login runs above, the causal p99 rose to 3.3 to 4.7 ms, and that of logins to 8.4 to 11.9.
- **Overlapping the sorter's cache misses** in chunks of 16 pairs. With the main job's groups it took 73 to 85 ns per pair instead of 75 to 80, and only groups of 400,000 pairs gained, by a quarter.
  The batch thread's profile is flat: sorting with its hash table is a quarter, and no function of the store has more than 7%. Its cost per operation was not reduced; sharing the core adds 0.2 to 0.5 µs.
