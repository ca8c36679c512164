# Hedging around a stalled WAL

## Problem

A fast reply waits for the leader's own sync. While that disk stalls, the write completes by its commit, which nobody expedites, so it waits for the batch window and the followers' lazy replies.
An urgent flush also waited for up to `batch_window`. If each disk stalls for 50 ms in 1.5 s, that affects 3.3% of strong requests, and so sets their p99.

## Design (S8)

A write has stalled after twice the median duration, within 1 ms and `batch_window`. A fixed 1 ms would hedge every write on a disk that always takes 2 ms.

- The leader expedites the commit of each fast entry whose reply waits for the stalled write, and urgent flushes are due at once. This replaces their limit of `batch_window`.
- One stalled witness of four delays nothing. With two, or with one while a replica is down, the client waited for the batch window too. So a stalled witness sends a rejection at once, and its acceptance later.
  A rejection has always been only a hint, so older clients need no change.

No rule of safety changes: the commit is the ordinary one, and only starts sooner.

## Options

Dense shape, `peak.toml`, 30,000/s on 8 cores, tmpfs with 250 µs per WAL write and `--wal-stall-ms 50`. One run of 12 s each, on one commit, while other programs used the machine.

| | Strong p99, ms | Intervals of 100 ms above 5 ms | Conflict-free writes that were fast | Stolen cores |
|---|---|---|---|---|
| No hedging | 7.2 | 34% | 96.5% | 0.05 |
| The leader's hedge alone | 1.3 | 2% | 95.9% | 0.02 |
| With witnesses' rejections, and a flush at the first one | 1.7 | 2% | 94.5% | 0.04 |

The third row flushes whenever any witness stalls, and those commits overtake the fast path for no gain. So a client now flushes only when rejections and unreachable witnesses leave no superquorum.

A witness that refuses the record during a stall was not built. It would turn the fast path off for a disk whose writes always take longer than `batch_window`.

## Result

The same model at 60,000/s on an idle 32-core VM, in alternating runs of 12 s with at most 0.01 stolen cores:

| | Strong p99 without stalls, ms | With stalls | Ratio | Conflict-free writes that were fast |
|---|---|---|---|---|
| With S8 | 2.18; 2.18; 2.30 | 2.40; 2.27; 2.72 | **1.10; 1.04; 1.18** | 99% without stalls, 95% with |
| `3fa47af`, one run | | 6.59 | | |
| With S8, one node down and `peak_recipes.toml`, one run | 5.12 | 6.46 | **1.26** | 94% without stalls, 82% with |

The target of 1.2 holds with five replicas, and is missed with four.

## Cost

On a disk that all nodes share, every replica stalls together, so the commit gains nothing and sometimes overtakes the fast path. On a busy machine without modelled stalls, the conflict-free share was 98.8% without hedging and 94.6% with the third option above,
though the second run also lost three times as much to the host. The demo, on one disk with a sync p99 of 6.7 ms and through its failover, had 89.9% with the final design. The cost in CPU time was not measured alone.

## Reasons for the rules

- **S8** A commit needs any majority of disks, and otherwise waits for the batch window. No request should wait for one slow disk.
