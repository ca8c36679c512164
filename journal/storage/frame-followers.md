# Followers that only append frames

## Problem

Three of four followers [defer their effects](deferred-effects.md), but still decode each committed entry on the loop, for the client table and the locks.
An incorrect ablation of 0.2.0 without that work saved 6 to 8% of the loops' time.

## The design

Commit `300cd6e` has it, and `6d9f303` removes it.

- The log keeps each entry's kind beside its offset. A deferring follower decodes only the entries that resolve a witness record, and keeps references to runs of the others.
- At a checkpoint, the store's thread applies those runs to a copy of the control state, and writes the metadata. The loop adopts the copy once that is durable.
- A candidate, a marker or a stale witness record makes the loop apply them instead, in slices. The successor keeps its cache.

The runs are read from the memory that received them. Reading them from the WAL was not built: it would add 0.6 reads per written byte to a disk that is [already the limit](disk-stalls.md#the-pause-that-stalled-the-checkpoints).

## Results

One build with a switch, `peak.toml`, five nodes on 8 cores of a 32-vCPU VM, one run of 45 to 60 s each. CPU times are µs per operation.

| Operations/s | Entries | Deferring followers in `apply_entries` | Loops | Store's batch thread | All threads | Median causal p99 of 100 ms |
|---|---|---|---|---|---|---|
| 250,000 | Decoded | 0.49 | 15.3 | 2.85 | 20.0 | 0.70 ms |
| | Undecoded | 0.21 | 16.0 | 3.04 | 21.1 | 0.77 ms |
| 400,000 | Decoded | 0.52 | 11.1 | 1.64 | 13.5 | 1.66 ms |
| | Undecoded | 0.20 | 11.2 | 2.27 | 14.5 | 1.54 ms |

Only the first time is precise. The loops turn a saving into more iterations, and the store wrote a quarter less in the third run.
So the design takes 0.3 µs off the loops, which is 3% at 400,000 operations/s, and moves work to the store's thread. The [flat client table](../network/lean-leader.md) had probably taken the rest of the gain.

It passed 1,000 simulator seeds, which reached its three new branches, and failed one scenario of its own making: `RefusesLargePreparesWhileLocksFillTheirPool`.

## Why it is removed

- A follower's old control state counts locks that were released long ago, so its node refuses transactions. That explains the failed scenario, by reasoning.
- A replica's entries stay in memory until all of its checkpoint is durable, where they were freed batch by batch.
- Scrubs, backups and elections that no successor wins first decode up to a checkpoint's worth of entries on the loop.
