# Bounding the work of one loop iteration

## Problem

At `701bbb9` a request ran to its end in one iteration, and a leader loaded a whole record first.

| Load | Effect |
|---|---|
| One request deletes 50 lists of 65,536 elements | 621 elections: the entry had an effect per element |
| 5,000 sessions each count 100,000 fields | 21 elections, and a lost write |
| One field of a cold record of 4 million fields | 1.7 s and 5 elections |
| Five reads a second of 500,000 fields | Others' causal p99 rose from 1 to 55 ms |

## Design

| Option | Verdict |
|---|---|
| Lower the limits | Not built. It breaks users, and a burst of requests within any limit still adds up |
| Evaluate on another thread | Not built. The cache and the pending versions would need locks on the main job's path |
| Stop an evaluation at a counted limit, and run the request's rules again when it is done | Chosen (U1, U2). No rule needs to know of slices, and the simulator can shrink them to one cell |

A list's deletion became one effect for a range of slots (U4), and loads became ranges of names (U3). Large entries reach the cache
in slices (U6). A first version limited slices to half of a loop's time; that went when loops got cores of their own.
These changes were not measured apart.

## Measurements

One 8-core VM with one disk, `peak.toml` at 100,000 operations/s with 200,000 sessions, 16 shards, **3 nodes**, `--pin-cores`.
Five nodes and two generators do not fit: the generator's own p99 delay was over 200 ms. The undisturbed causal p99 varies from 0.2 to
1.5 ms between runs, so a ratio of one run means little. No run had an election.

| Beside | Others' causal p99 before and during, ms | Limit |
|---|---|---|
| The hot auction, 100,000 bids/s | 1.47, 0.45; 0.33, 0.41; 0.68, 0.58 | 1.5x: met |
| The same, in three earlier runs | 0.28, 0.41; 0.31, 0.33; 0.46, 0.25 | Met |
| The same on tmpfs | 0.26, 0.63; 0.21, 0.28; 0.23, 0.40 | **Missed** twice |
| Four reads a second of 500,000 fields | 0.20, 0.41; 0.24, 0.48; 0.78, 1.12 | 2x: just **missed** twice |
| Extreme requests, five a second (the first seven cases) | 0.25, 0.49; 0.30, 1.33; 0.33, 0.42 | **Missed** once |
| Extreme requests without a pause | 0.30, 459; 0.40, 21; 0.39, 2,000 | **Missed** |

One field of a cold record of 4 million fields took 3.7, 5.3 and 4.0 ms through a gateway, and no node exceeded 30 MiB.

With bidders and players in one generator process, the auction's ratio was 2.1 to 3.0, and the generator's own p99 delay 0.5 to 0.9 ms.
With a generator thread on the core that takes the disk's interrupts, that delay reached 53 ms. Both looked like faults of the nodes.

## An episode of refusals

In five of eight runs without a pause, 8,000 to 50,000 operations of other players failed. In the run that was examined they were
refused with `input_queue` for 2 s, about 40 s into the extreme requests, during the record of 4 million fields.

A write-back slice grows with the previous iteration, which includes the previous slice. It was charged 12 visits for a deleted list
slot, whose lookups miss the CPU's caches, and such slices could sustain long iterations. They are now charged 192. That was not the
cause, or not the only one: the next two runs had 10,000 and 16,000 refusals. Untested suspects are the eviction of large records, which frees 256 cells
for each counted visit, and the write-back of their cells. Both slices grow in the same way.

## What remains

A temporary probe logged every step above 0.4 ms. Sampling with `perf` had not separated long steps from many short ones.

| Case, without a pause | Others' p99, ms | Longest steps |
|---|---|---|
| Values of 8 MiB, replies of 32 MiB | 45 | 26 ms to finish a request, 18 ms to flush its entry, 12 ms at a follower, 8 ms in `send` |
| 4,096 appends with names of 1 KiB | 19 | 10 ms to append the entry, 14 ms to flush it |
| 4,096 small writes | 1.3 to 1.9 | 1 to 2 ms to append, most of it for the pending versions |
| 4,096 records | 2.6 | 3 ms |

Only the `send` was then sliced; its gain was not measured by itself. The other steps copy or index one whole entry. A generator that
never pauses keeps a loop in them for far more than 1% of the time, which is what a p99 within 2x allows. Two ways remain, neither built:

- Stream an entry through the log, the WAL and the links in fragments, and add its versions in slices. That changes every layer.
- Delay a large request by 100 times its predecessor's step while others are active. By the steps above, a busy node would then take about five
  requests of 4,096 writes per second, and would time out restores and large saves that succeed today.
