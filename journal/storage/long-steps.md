# Long steps beside checkpoints, and which thread gets which core

Model-labelled. Linux 7.3 without kernel preemption, on 32-vCPU VMs with one virtual disk. Five nodes of the dense shape on six cores, with datagrams.

## Problem

[Full runs](../measurement/capacity.md) held both limits only at about 20,000 operations/s per core (`peak.toml`) and 14,000 (`peak_recipes.toml`), where runs without checkpoints held 27,300 and 19,700.

## Method

To find the long steps, `perf` sampled the cores at 10 kHz, and recorded each return from and call of `epoll_pwait2`. The table has what was overrepresented in iterations above 600 µs, in 8 s at 130,000 operations/s on a busy VM.
That trace costs about a tenth of each core. At 150,000/s it overloaded the nodes, and spoiled the last 10 s of one run.

| Samples in long iterations, of all | Of | Change |
|---|---|---|
| 312 of 479 | `ClientTable::encode_clients` | [Captured in slices](#the-capture) |
| 683 of 2,175 | The write-back of dirty records, whose slice took a share of the previous iteration's time | It now follows the checkpoint's lateness |
| 317 of 602 | Freeing a replaced cache | A quarter of the slice, with prefetching |
| 282 of 559 | Filling a WAL segment: 128 writes in succession, each of which preempted the loop. Iterations took up to 9 ms | 2 ms between writes, unless the WAL advances faster |
| 691, in runs of up to 4 ms | `HeapReserve`, clearing a huge page that the host had not yet mapped | None. The kernel cannot be preempted there, and the reserve stopped growing in the first 30 s |
| 32 of 32 | Unmapping on the loop | A later trace of 60 s had none. See [buffers and locks](#buffers-and-locks) |

Runs differ by more than most changes gain. So one process switched between variants every 1.5 s in random order, through a shared page and `sched_setaffinity`, and the first 0.2 s of each slot were dropped.
A figure is the median of the p99s of 100 ms, which ignores rare stalls. Strong figures come from a histogram with steps of 6 to 12%. The switches are not in the repository.

## The capture

| Design | Longest step with 2,000 clients |
|---|---|
| Encode all clients at once | 1.1 to 1.7 ms, and three copies of all encodings of a batch when that is submitted |
| Copy the control state, and encode it in the store's thread (`88c59931`, replaced in `d13759e8`) | About 0.5 ms by its samples, under the trace's overload |
| Encode 129 slots per slice, and a client that has not had its turn before it changes. The store's thread sorts and copies (chosen) | An estimated 40 µs |

**The guess that a copy is one `memcpy` of 256 KiB was wrong.** Most of its samples were in the copy constructor itself, so in the hash maps beside the slots. It also grew with the clients, of which a deployment has ten times as many.
The capture needs no mark in the table, since a client that has changed has a later `last_index`. An expiry of clients or a growth of the table moves slots, so it finishes the capture in one step.
Kept results and locks are still encoded at once, and so is the whole state at a scrub's marker. Storing only the changes would save little: nearly every client writes to every shard in each cycle.

## Placement

The sixth core takes the disk's interrupts. By default the kernel put the store's threads there, and the WAL's threads then found it busy, and preempted their loops for 7 to 8% of the time.
One run of each workload, of 180 and 108 s, with the copying capture. Each cell has the causal and the strong p99 in ms, then the µs per operation of the loop, the WAL's thread and the store.

| Variant | `peak.toml`, 25,000 per core | `peak_recipes.toml`, 18,000 per core |
|---|---|---|
| Both kinds of thread may use their loop's core and the sixth | 0.70; 3.1 (28.0, 3.6, 3.5) | 0.64; 4.6 (36.9, 5.1, 3.3) |
| The same, and each capture also encodes at once | 0.83; 3.6 | 0.64; 4.6 |
| The same with the long slices of write-back and freeing | 0.70; 3.3 | 0.64; 5.1 |
| Store on the loop's core | 0.64; 3.1 (29.2, 3.1, 1.7) | 0.58; 4.6 (38.6, 4.6, 2.3) |
| **Store on the loop's core, WAL on the sixth (chosen)** | **0.58; 2.8** (29.7, 2.8, 1.8) | **0.48; 4.6** (38.9, 4.0, 2.1) |
| Store on the sixth, WAL on the loop's core | 0.70; 3.6 (27.0, 3.9, 3.9) | 0.64; 5.1 (35.6, 5.6, 3.8) |
| As the first, with 1.5 ms between WAL writes | 0.64; 3.6 (28.1, 2.5, 2.9) | 0.58; 5.6 (37.0, 3.5, 3.6) |
| As the first, with all nodes' WAL writes at the same instants | 0.70; 3.3 (27.3, 3.7, 3.5) | 0.64; 5.1 (36.4, 4.7, 2.7) |

A thread's time includes the interrupts that hit it, and a loop that is interrupted less batches less, so the costs do not add up to a constant.

A second run on another VM, with the sliced capture and other work on the loop and the recipes. `peak_recipes.toml` at 24,000 per core for 75 s held both limits over all five variants together, with 0.90; 4.3 and three checkpoints per node.

| Variant | p99 | Causal requests above 1 ms |
|---|---|---|
| The product | 0.70; 3.1 | 0.54% |
| With the long slices of write-back and freeing | 0.70; 3.1 | 0.60% |
| With all clients encoded in one step, but sorted in the store's thread | 0.70; 3.1 | 0.58% |
| The store may also use the sixth core, with a time slice of 600 µs that it checks every 100 µs | 0.70; 4.1 | 0.47% |
| The old placement | 0.96; 4.1 | 1.87% |

**So the placement is the only large gain. The shorter slices and the sliced capture are within the noise**, and stay because they bound a step, also with ten times the clients. The slower filling of segments was not timed alone.

**A full run of `peak.toml` at 29,333 per core failed:** the loops were saturated, and 1.7% of the operations failed. The host stole 0.35 cores, and `perf` sampled at 900 Hz; there was no control.
The loop took 25.5 µs per operation, which is 89% of its core, and the store the remaining tenth, while the sixth core was 60% idle. The rule for a saturated loop below followed from that, and was not timed on an idle VM.
To hold that rate, the loop must take about 24 µs with the store's 1.8 beside it. `HeapReserve` also blocked the sixth core for up to 10 ms there, while the backlog grew.

`choose_cores` returns to the old placement when the loop and the store leave less than 2% of their core, when the store takes a quarter of it, when the WALs would take 70% of the spare cores, or when another program fills those.

In one run on the busy VM, a loop had taken the last core, because a lower one was busy at its start. It stayed there beside a spare core that was 58% idle, and had 2,908 of the cluster's 3,279 iterations above 0.9 ms.
Interrupts do not count as a wait, so no rule moved it. A loop now leaves the last core when another is free, at most once a minute.

## Buffers and locks

- The suspect for the peaks of 11 to 16 ms was a batch buffer that doubles. It can, if a batch is submitted before its buffer is reserved, or if the metadata exceeds the buffer's slack. The loop then also unmapped the larger buffer.
  Now each batch with deferred pairs gets its buffer, captures count toward a batch's size, and every `ByteBuffer` grows in pieces of 64 KiB with yield points. The peak itself was not reproduced, so the cause remains a guess.
- Two mutexes were held at yield points: that of the reserve file, and that of very large reads. Both are now a `PriorityMutex`, whose holder does not park while a load or the WAL waits for it.
  Not parking at all would let a scan or a count of files keep the loop's core for milliseconds. The catalog's mutex is also held at yield points, but only background threads take it.
