# The dense shape's capacity on one disk

Model-labelled. Idle 32-vCPU VMs (AMD EPYC), whose one virtual disk interrupts the last core. Five nodes, 40 shards, 2,000 clients, by `reference_run.py`.
Each figure is **one** run. Latencies are the causal and the strong p99 in ms, whose limits are 1 and 5. The release's figures are in [reference-run](reference-run.md).
[Long-steps](../storage/long-steps.md) has the later changes of the capture, the batch buffer and the threads' cores, with their figures.

## Searches

`1cf1b36e`, in steps of 3 s. They contain no checkpoint, so they are upper bounds. Rates are operations/s per core.

| Workload | Clients | Cores | Highest step within the limits | Next step, or the lowest |
|---|---|---|---|---|
| `peak.toml` | Datagrams | 6 | 24,000, the last step: 0.63; 2.9 | |
| | The same, `f8ce2ce6` | 6 | 27,269: 0.64; 4.2 | 30,984: 0.97; 6.3 |
| | TCP | 6 | 13,324: 0.88; 2.9 | 16,212: 1.07; 3.8 |
| `peak_recipes.toml` | Datagrams | 5 | None | 9,000: 1.09; 4.3 |
| | Datagrams | 6 | 19,725: 0.61; 4.9 | 24,000: 0.94; 6.4 |
| | TCP | 6 | 10,951: 0.96; 4.9 | 13,324: 1.07; 5.6 |

## Why five cores miss

`peak.toml` at 70,000 operations/s with datagrams, for 12 s. The control confines the run to cores without the disk's interrupt, so the disk's work is not counted in it. It is no result.

| Five cores | p99 | Idle | Soft interrupts | Kernel workers | Loop |
|---|---|---|---|---|---|
| With the interrupt's core: that core | 1.20; 3.6 | **5%** | **37%** | **9%** | 74% |
| The other four | | 22 to 23% | 14 to 15% | Up to 2% | 56 to 57% |
| Control: all five | 0.45; 2.4 | 22 to 24% | 15 to 17% | Under 1.5% | 56 to 59% |

The completions of 7,700 syncs per second of all five nodes take 31% of one core, and the loop on that core is saturated. A trace of the scheduler showed no other cause:
waits of a loop above 0.4 ms took at most 0.13% of the time, so the WAL's thread on the loop's core is not it. **This is not fixed.** With six cores the nodes leave that core to their other threads by themselves.
Five machines with a disk each would have a fifth of this work on each core. A write per strong request was not tested as a cause; the nodes made 1,400 to 1,500 writes per second each, and about 1,000 at higher rates.

## Full runs

`f8ce2ce6`, six cores, datagrams, 180 s, with `perf` sampling at 500 Hz. Every node finished at least nine checkpoints, no operation failed, and the audits passed. **Both missed.**

| Workload | Per core | p99 | Intervals of 100 ms above the causal limit, % per 15 s | Loop; WAL; batches; merges, µs/operation |
|---|---|---|---|---|
| `peak.toml` | 24,500 | **1.20**; 4.7 | 6 46 17 27 43 58 45 54 65 75 64 52 | 28.2; 3.6; 2.0; 0.8 |
| `peak_recipes.toml` | 18,000 | **1.46; 7.0** | 16 45 27 39 39 40 59 50 59 61 65 57 | 37.4; 5.1; 2.9; 1.0 |

The guess that merges alone cause the misses was wrong: they begin with the first checkpoints. Around intervals with a causal p99 above 1.5 ms, the samples exceeded their mean by these factors:

| Samples of | `peak.toml` | `peak_recipes.toml` |
|---|---|---|
| `ClientTable::encode_clients`, on the loop | 1.7 | 1.8 |
| The merge thread | 1.3 | 1.3 |
| The batch thread | 1.15 | 1.2 |

- By its samples, the capture of one replica encodes 2,000 clients for 1.1 to 1.7 ms in one step of the loop. The cluster makes ten captures per second, so they alone delay about 0.3% of the requests, of the 1% that a p99 allows.
  Copying the table at the capture, and encoding the copy in the batch thread, was the first idea.
- The worst causal intervals, of 7 to 14 ms, mostly coincide with batches and merges. One had 21 ms of additional `memmove` in the batch thread. A batch that is submitted before `reserve_batch` grows its buffer there by doubling, without a yield point. That is the suspect, and is not verified.
- The worst strong interval, of 229 ms, had idle cores, so it was probably a stall of the disk.

## Where the store's threads run on six cores

They may use their loop's core and the sixth one, which also has the WAL threads and the disk's kernel workers. `f8ce2ce6` with temporary switches, `peak_recipes.toml`, datagrams, 48 s: one checkpoint and almost no merge.

| Variant, in the order of the runs | Per core | p99 | p99.9 |
|---|---|---|---|
| Unchanged | 17,000 | 0.74; **5.1** | 2.3; 8.6 |
| A time slice of 600 µs, checked every 100 µs, so that a kernel worker does not wait for a tick | 17,000 | 0.66; 4.9 | 1.6; 7.9 |
| The same, and only on the sixth core | 17,000 | 0.61; 4.5 | 1.5; 6.6 |
| Default time slice, only on the loop's core | 17,000 | 0.57; 4.4 | 1.7; 6.0 |
| The second variant | 12,000 | 0.49; 4.1 | 1.5; 5.7 |

Each is one run, and the figures improve in the order of the runs, which a settling disk would explain too.
The fourth was [repeated and extended](../storage/long-steps.md#placement).
The recipes' strong p99 is about 4 ms even at 9,000 per core, so little of their limit is left for checkpoints. In the full run, `claim_drop` was their slowest step, with a p50 of 3.6 ms.

## A full run within the limits

`7690ca90`, `peak_recipes.toml`, six cores, datagrams, 180 s: **13,000 operations/s per core with 0.68; 4.5**, seven checkpoints per node, and a passed audit.
Its worst intervals, with a causal p99 of 11 to 16 ms, were again in the last 20 s. `peak.toml` was not run in full below 24,500 per core.

## Three alternating full runs

`d21875ef` with datagrams on six cores, against `3fa47af` on eight. A: the release, `peak.toml`, 6,000 per core. B: `peak_recipes.toml`, 14,000. C: `peak.toml`, 21,000. No operation failed. **Only B3 held both limits.** The runs with stolen time had no control.

| Run | Completed/s | Causal p50/p99, us | Strong p50/p99, us | Failed | CPU us/op | Packets/op | Fast path, all / conflict-free | Steal, cores | Generator delay p99, us | Sync p99, us | Audit | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A1 | 47,996 | 129/1,711 | 911/4,095 | 0 | 70.07 | 4.10 | 80.1% / not printed | 0.01 | 110 | 896 | full | missed |
| A2 | 47,997 | 197/3,679 | 1,711/8,063 | 0 | 74.04 | 4.10 | 79.3% / not printed | 0.93 | 799 (late) | 3,072 | full | missed |
| A3 | 47,996 | 141/1,519 | 1,087/3,871 | 0 | 73.50 | 4.10 | 80.1% / not printed | 0.00 | 116 | 1,152 | full | missed |
| B1 | 83,989 | 195/5,055 | 1,807/15,231 | 0 | 54.28 | 3.35 | 70.9% / 88.7% | 0.73 | 1,279 (late) | 4,608 | full | missed |
| B2 | 83,989 | 173/2,751 | 1,679/9,727 | 0 | 54.98 | 3.34 | 73.4% / 91.9% | 0.36 | 431 (late) | 3,328 | full | missed |
| B3 | 83,989 | 106/791 | 1,183/4,735 | 0 | 52.02 | 3.29 | 78.5% / 98.2% | 0.00 | 62 | 1,024 | full | held |
| C1 | 125,992 | 423/7,807 | 4,063/19,455 | 0 | 36.51 | 2.99 | 66.2% / 82.5% | 2.25 | 2,079 (late) | 6,656 | full | missed |
| C2 | 125,992 | 157/1,135 | 1,487/4,735 | 0 | 39.53 | 2.96 | 78.9% / 98.4% | 0.01 | 62 | 1,536 | full | missed |
| C3 | 125,993 | 415/13,183 | 3,935/33,279 | 0 | 37.03 | 3.00 | 66.4% / 82.7% | 2.06 | 2,079 (late) | 6,656 | full | missed |

## Full runs with failed operations

Profile-guided `6af7d9e6` on six cores against `3fa47af` on eight, three alternating runs of 180 s each, with the echo control.

| Version, workload | Per core | p99 of the three runs | Failed operations | CPU, µs/operation |
|---|---|---|---|---|
| `3fa47af`, `peak.toml` | 5,000 | 0.88; 3.6. 0.89; 3.6. **47; 68**, with 2 stolen cores | None | 70 to 72 |
| `peak_recipes.toml` | 21,000 | 0.61; 3.3. **7.6; 42**. **128; 188** | 0, **962**, **15,262** | 41 to 42 |
| `peak.toml` | 24,000 | 0.48; 2.8. **1.25; 5.4**. 0.82; 4.2 | None | 34 to 35 |

The failures were mostly `overloaded`, and some `unavailable`. One burst was in the first 2 s, and one at 175 s. The echo control's p99 did not blame the machine.

### The search for their cause

A temporary script read each thread's run and wait time, its cores, the page faults, the stolen time and the disk's counters every 100 ms, and the metrics and logs every second.
The program was the profile-guided `a6db2276`, with the [ids](../protocol/idle-client-ids.md) replaced as it does, or kept by a prototype. The first three runs were on one VM, and the others on a second one, in this order.

| Workload, seconds | Ids | Per core | p99 | Failed | Echo p99 | Loop; WAL; batches; merges, µs/operation |
|---|---|---|---|---|---|---|
| `peak_recipes.toml`, 180 | Replaced | 21,000 | 0.58; 4.99 | 0 | 0.22 | 31.6; 3.6; 2.2; 0.9 |
| | Replaced | 21,000 | 0.58; 3.1 | 0 | 0.22 | 31.9; 3.6; 2.4; 1.0 |
| | Replaced | 21,000 | 0.59; 3.3 | 0 | 0.22 | 32.1; 3.5; 2.5; 1.0 |
| `peak_recipes.toml`, 112 | Kept | 23,000 | 0.62; 3.1 | 0 | 0.21 | 30.3; 3.4; 2.2; 0.5 |
| | Replaced | 23,000 | 0.76; 3.6 | 0 | 0.22 | 30.5; 3.4; 2.5; 0.6 |
| | Kept | 26,000 | **1.57; 7.2** | 0 | **1.38** | 27.7; 3.1; 2.4; 0.6 |
| `peak.toml`, 112 | Kept | 26,000 | **975; 1,180** | **141,516** | **8.7** | 26.1; 2.3; 1.7; 0.3 |
| | Kept | 29,333 | 0.70; 3.4 | 0 | 0.22 | 24.5; 2.6; 1.8; 0.5 |
| | Replaced | 26,000 | 0.48; 2.7 | 0 | 0.21 | 26.3; 2.8; 1.5; 0.4 |

| Suspect | Finding |
|---|---|
| Stolen time | **The cause of the only failures that recurred.** For 37 s the host took 6.9 cores, of which 1.3 were the nodes'. The loops, which need over 80% of a core, got 77%. Their input queues grew, and the clients refused requests (`input_queue`). In the other 75 s, the median p99 was 0.5 ms |
| The client tables, which nobody had suspected | **The cause of the recurring bursts**, of up to 9 ms. They grew through each run. [Fixed](../protocol/idle-client-ids.md) |
| A handover of leadership, and a cold cache | No run had an election or a cache miss |
| The threads that load records | Without a cache miss, they had no work |
| The store on the loop's core | The loops waited for 4 to 5% of the time, in good and bad intervals alike |
| A stall of the disk | Single intervals with a strong p99 of 28 to 36 ms, and no failure |
| Filling WAL segments | It coincided with single intervals of 9 to 15 ms, in the first 30 s |

**The failures of `6af7d9e6` did not recur on a quiet host, so their cause is inferred.** That VM took 7% more CPU time per operation, which leaves a loop under a tenth of its core beside the store.
A few seconds of stolen time then suffice, and they hardly show in a mean or in the p99 of an idle echo server. `reference_run.py` now prints the second with the most stolen time.

## Confirming runs

Profile-guided `318e43f2`, which keeps the ids, on six cores against `3fa47af` on eight. The runs took 180 s after a rest of 10 s, on one VM, in the order A1, B1, C1, A2 and so on. No operation failed, and every full audit passed.
A: the release, `peak.toml`, 5,000 per core. B: `peak_recipes.toml`, 21,000. C: `peak.toml`, 25,000.
A probe of 25 s at 29,250 chose the rates: with a causal p99 of at most 0.72 ms, they would have been 23,000 and 29,250. It had 7.2; 21, with up to 3.4 stolen cores.

| Run | Causal p50; p99; p99.9, ms | Strong p50; p99; p99.9, ms | CPU, µs/operation | Packets | Fast path | Stolen cores: mean; worst second | Echo p99, ms | Verdict |
|---|---|---|---|---|---|---|---|---|
| A1 | 0.14; **2.0**; 9.2 | 0.86; **5.2**; 13 | 75.6 | 4.24 | | 0.15; 1.6 | 0.80 | Missed |
| A2 | 0.12; 0.81; 8.4 | 0.74; 3.6; 11 | 69.8 | 4.24 | | 0.00; 0.01 | 0.20 | Held |
| A3 | 0.13; 0.87; 8.7 | 0.78; 3.7; 12 | 72.1 | 4.24 | | 0.00; 0.01 | 0.20 | Held |
| B1 | 0.13; **1.9**; 5.9 | 1.4; **8.0**; 17 | 39.6 | 2.96 | 75.3% | 0.35; 4.0 | **2.4** | Missed |
| B2 | 0.11; 0.52; 1.1 | 1.4; 2.8; 4.5 | 39.6 | 2.93 | 78.5% | 0.01; 0.03 | 0.22 | Held |
| B3 | 0.13; 0.60; 1.6 | 1.4; 3.4; 6.4 | 40.2 | 2.94 | 78.1% | 0.03; 0.34 | 0.26 | Held |
| C1 | 0.12; **2.3**; 8.4 | 1.3; **8.4**; 20 | 32.7 | 2.81 | 76.4% | 0.44; 4.1 | **2.8** | Missed |
| C2 | 0.09; 0.44; 0.82 | 1.2; 2.6; 3.8 | 32.2 | 2.79 | 79.0% | 0.00; 0.02 | 0.21 | Held |
| C3 | 0.11; 0.48; 1.1 | 1.3; 2.8; 4.5 | 33.1 | 2.80 | 78.9% | 0.02; 0.31 | 0.23 | Held |

**The worst run counts, so no rate is confirmed.** In B1 and C1 the echo control missed the causal limit too, so the host caused those misses. In A1 it stayed just below it.
The rates are 1.8 and 2.1 times the release's highest figure of 11,700, against a target of 2.5. One run of `peak.toml` held the target's rate, but only for 112 s and with the prototype.
In B2 and B3, 2% and 5% of the intervals of 100 ms exceeded the causal limit, against 9% to 10% at that rate with replaced ids, on another VM.

## Where the time goes

`peak.toml` at 29,333 per core takes 29.4 µs per operation in the nodes' threads, and the loops are 86% busy. They are 82% busy at 26,000, since a busier loop batches more.
The shares below are of the loops' samples, from one profile of the ordinary build with `peak_recipes.toml` at 20,000 per core on a busy machine, so they are rough.

| Part | Share | What would remove it |
|---|---|---|
| Sending datagrams, of which over half is the receiver's stack on loopback | 28% | AF_XDP, or fewer packets. A client's requests are too far apart to share one |
| Receiving datagrams, and epoll | 10% | AF_XDP |
| TCP between the nodes | 8% | Longer batches, which the strong limit forbids |
| The project's code and its libraries. No function exceeds 3% | About 50% | Applying entries on three of the five replicas, and one log per node instead of one per shard |

**The roofline** with the kernel's sockets is the first three rows: about 11 µs per operation, or 75,000 operations/s per core with five loops on six cores. The figure is a third of that.
The sixth core, for the WALs and the disk's interrupts, costs a sixth of the figure. Machines with a disk each may not need it, which was not measured.
