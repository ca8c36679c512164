# The tail of the reference run

## Problem

No rate of the main job kept a causal p99 of 1 ms and a strong p99 of 5 ms for minutes. The guess was rare long iterations: table growth,
timer bursts or large saves. A temporary probe timed each phase of every iteration, with its page faults and preemptions.

Each row below is one run of `reference_run.py` on a 32-vCPU VM, of 20 s unless stated, without an audit and with the probe. Each table is one VM.
Latencies are p50 / p99 in ms. Single runs of the strong p99 vary tenfold, so only the causal column supports a comparison.

## First runs: the loops are saturated

| Nodes, cores, offered/s | Completed/s | Loops, µs/operation | Causal | Sync p99, ms |
|---|---|---|---|---|
| 5, 8, 450,000 | 450,000 | 10.8 | 1.9 / 34 | 7.2; plain writers 1.7 |
| 5, 12, 900,000 | 593,000 | 8.4 | 158 / timeout | 115 |
| 8, 12, 900,000 | 735,000 | 10.7 | 53 / timeout | 786; plain writers 5.8 |
| That on tmpfs | 768,000 | 9.4 | 50 / timeout | 18 |
| 8 nodes, `pacing_interval` 100 µs, 14 generator threads | 802,000 | 9.9 | 7.4 / timeout | 295 |
| 10 pinned nodes, 14 generator threads | 773,000 | 12.5 | 1.3 / timeout | 33 |

The guess was wrong. Eight loops have 8.9 µs per operation at 900,000/s, and need about that, so tmpfs fails too. Long iterations had the
same mix of phases as short ones, with 70% in input. Each loop also took 14,000 to 30,000 page faults a second. In a profile 84% of those were in the checkpoint's
buffer of 36 MiB, which mimalloc mapped afresh for every batch. The buffers are now reused.

## Options

5 nodes on 8 cores at 350,000/s with 6 generator threads, unless stated.

| | Change | Causal | Strong | Loops, µs | Kept |
|---|---|---|---|---|---|
| 1 | None | 0.70 / 4.5 | 3.8 / 17 | 13.3 | |
| 2 | Batches of 8 MiB and no decommit, which removes the faults | 0.71 / 14 | 7.4 / 836 | 13.4 | As reuse |
| 3 | 2, a batch window per shard, and a slice of 100 µs for the WAL writer | 0.69 / 3.5 | 3.5 / 133 | 13.8 | Yes |
| 4 | 3, and replies to clients before the links are read | 0.57 / 1.9 | 3.6 / 12 | 13.9 | Yes |
| 5 | 3 with six pinned loops | 0.65 / 197 | 4.6 / 229 | 15.1 | No |
| 6 | 3 with 4 generator threads and a client `batch_interval` of 200 µs | 0.46 / 1.3 | 2.4 / 61 | 11.7 | No: not a default |
| 7 | 3 at 200,000/s with 4 generator threads | 0.34 / 0.72 | 1.6 / 6.1 | 18.9 | |
| 8 | 3 with 8 nodes on 12 cores at 450,000/s | 0.46 / 56 | 4.0 / 1,950 | 15.2 | |
| 9 | That at 600,000/s | 0.62 / timeout | 252 / timeout | 12.8 | |
| 10 | That with 4's order | 0.65 / timeout | 18 / timeout | 13.0 | |

The two changes of row 3 were timed together, but have separate counters. Iterations above 1.2 ms fell from 57 to 28 a second, and the WAL writer's wait for a core from 1.5 to
1.1 µs per operation. Row 4 costs 8% more packets. In row 5 the background threads starved and 46,000 operations failed, so they keep a third of the cores.
More nodes cost more per operation, since every client and every peer gets its own packets.

With the kept changes:

| Nodes, cores, offered/s | Causal | Strong | Sync p99, ms |
|---|---|---|---|
| 5, 8, 250,000 for 70 s | 0.33 / 0.92 | 1.9 / 39 | 5.1; plain writers 1.4 |
| 5, 12, 350,000 | 0.41 / 4.2 | 31 / 274 | 66 |
| That with a WAL write per two iterations, not three | 0.37 / 13 | 11 / 496 | 45 |
| 6, 12, 350,000 | 0.38 / 4.9 | 73 / 549 | 106 |
| 5, 12, 450,000 on tmpfs | 0.44 / 15 | 2.1 / 27 | 1.0 |
| 7, 12, 450,000 on tmpfs | 0.36 / 4.9 | 1.5 / 12 | 0.6 |

The first run wrote 600 MB/s for 14 s, and 320 MB/s (1,280 B per operation) once the load's backlog and the filling of WAL segments had ended. At 350,000/s the disk stayed near
650 MB/s while syncs took 50 ms, after a start at up to 900 MB/s.

## What did not help

5 nodes on 8 cores at 200,000/s for 40 s. All rows but the first delay mimalloc's decommit by 5 s, which changed no fault count beyond its noise.

| Change | Causal | Strong |
|---|---|---|
| None; the loops were preempted in the first 12 s | 0.34 / 1.7 | 1.9 / 17 |
| The store writes at most 100 MB/s | 0.29 / 0.70 | 1.7 / 10 |
| A WAL write per two iterations | 0.31 / 0.75 | 1.8 / 8.8 |
| Both | 0.34 / 0.79 | 2.0 / 9.6 |
| The store's limit, and a WAL write per iteration | 0.34 / 0.81 | 2.1 / 12 |
| On tmpfs at 300,000/s; the loops were preempted | 0.38 / 5.2 | 1.6 / 14 |

The preemptions point at the choice of cores. A loop that waited 5% of the time moved, met the other nodes' background threads there, and was unpinned if no core was free.
That was inferred from the counters and the code, and not traced. It now ignores its first interval on a core, and stays pinned up to 25%. In the six later runs that list
waits, the loops' was at most 0.02 µs per operation, against 0.23 and 0.38 here.

## Hosts

One VM lost up to two cores to its host. It completed 153,000 to 266,000 of 300,000/s, and one generator thread could not offer 100,000/s. Its six runs say nothing about the code,
and the script now starts a thread per 90,000/s. From then on a VM was used only if 24 busy threads lost under 1% for 3 s. One of five failed that, with 14%.

## Final runs

[performance-0.2.md](../measurement/performance-0.2.md) has their ranges. The three at 250,000/s had a causal p99 of 1.33, 0.92 and 0.87 ms and a strong p99 of 47, 6.5 and 24 ms.
The alternating runs against `701bbb9` at 900,000/s completed 787,000, 774,000 and 835,000 a second before, and 866,000, 888,000 and 743,000 after.

## What remains

- **The strong p99 is about 5 ms even in the median 100 ms** at 250,000/s, and 3.6 ms at 100,000/s. It is the tail of the transactions' syncs in sequence.
- **Stalls of 30 to 300 ms** hit strong requests a few times per run, mostly in the first 30 s. The plain writers have none, but they write evenly to existing blocks for
  only 10 s. Whether block allocation, discards or the host cause the stalls is not known. The failures at 450,000/s were in one, with its worst intervals at 11 to 14 s.
- **Overload lasts.** At 900,000/s, 20 s complete up to 888,000 a second, but 180 s only 600,000. That run ended with 66 GB of files, about all that such a VM has free, and had 76,517 `rolled_back` replies.
- **The loops need 9 to 10 µs per operation** when saturated, a third of it in the kernel, and 900,000/s on eight loops needs about 6. The profile has no function above 5%.
- Not run: `batch_window`, saturation with batching clients, `80f7bee`, and a node's failure at the reference rate.
