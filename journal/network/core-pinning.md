# Pinning event loops to cores

## Problem

At 400,000 operations/s on 10 nodes, single intervals of 100 ms had a causal p99 of 30 to 130 ms, with idle
cores. The guess was page faults or the growth of a hash table.

## Cause

A temporary probe logged every iteration above 3 ms with its `getrusage` counters. The longest had no page
fault, but about five preemptions per millisecond, and mostly system time. One core takes all of the disk's
interrupts, and a loop that the scheduler put there got only a part of it. Keeping all processes off that
core did not help: with 26 cores, busy threads then shared a core for 15 to 20 ms while others were idle.

## Options

One run of 40 s each at 400,000 operations/s, with other work on six cores:

| Placement | Causal p50 / p99, µs |
|---|---|
| The scheduler's | 247 / 4,671 |
| The scheduler's, on 26 cores | 279 / 7,999 |
| Each loop and generator thread on its own core, other threads on six more | 165 / 1,471 |

On a machine without other work, three alternating runs of 10 s at 300,000 operations/s showed much less:

| | Causal p50, µs | Causal p99, µs |
|---|---|---|
| Not pinned | 143; 149; 167 | 1,775; 2,015; 3,583 |
| Pinned | 151; 157; 114 | 1,103; 3,231; 535 |

The ranges overlap, so a gain is established only beside other work, and by one run. `--loop-core` stays as an
option. It is not a default, since two processes that pin to one core halve each other's capacity.

Threads inherit their creator's affinity, and RocksDB and the worker pools start threads late. Setting the
process's default thread attributes covers all of them in one place.

## Pinning by default

With all threads of five nodes confined to 12 cores, at 300,000 operations/s for 15 s, one run each:

| Placement | Causal p99 / strong p99, ms |
|---|---|
| The scheduler's | 62 / 76 |
| Loops only kept off the last core | 12.5 / 27 |
| Background threads at `SCHED_IDLE` | Requests failed |
| Each loop on its own core, other threads on the rest (chosen) | 1.04 / 7.3 |

So pinning became the default after all. The objection above, that two processes choose one core, is met by claims that all nodes of a machine
see, and by moving a loop that waits for its core. On 8 cores the automatic choice gave 1.4 / 15.9 ms.

A third of the cores then had to remain for the other threads. [The store now shares its loop's core](../storage/shared-core.md), so one core per node is enough.
