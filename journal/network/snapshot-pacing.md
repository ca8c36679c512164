# What a rebuild and a repair cost the other players

## Problem

During a rebuild, the others' strong p99 [rose from 3.1 to 8.7 ms](catch-up-slices.md). The target is twice the normal p99. The guess was that several senders saturate one receiver,
since `snapshot_bytes_per_second` limited only each sender. In the repair of a zone, every node sends, receives and serves players at once.

## Causes

The guess was the smaller part. A profile of a drain, cut to the stretches in which a loop was busy for over 3 ms, showed:

| Cause | Change (B9) |
|---|---|
| Each transfer requests a checkpoint, which ran without pacing: stretches of 6 to 9 ms in `prefetch_dirty_records` and `encode_clients` | It takes one step of 125 records per millisecond, and the store spreads its writes. The samples in long stretches fell from 1,093 to 376, and none reached 6 ms |
| Chunks of 512 KiB, four at a time per transfer, and a receiver's batch that grew to 16 MiB by doubling | Chunks of 64 KiB, in a window that opens by one per reply to the same 2 MiB. The batch is allocated once |
| No limit on the sum of a node's transfers, or on the scrubs that confirm them | `SnapshotPacer`: one rate per node, in proportion to its loop's idle time |

The receiver sets its rate by delaying acknowledgements, which needs no new message and also limits senders of 0.3.3. A node that leads fewer than 100 requests per second is not paced, nor is an urgent transfer.
While a window opens, each reply releases two chunks, so the first 4 MiB of a transfer arrive at up to twice the rate.

## Measured

`time_rebuild.py` (now `bench/scripts/time_faults.py`) ran as `drain --quick --shape dense --nodes 7 --server-cores 7 --rate 40000 --duration 12`, and `rebuild` with five nodes and cores: 40 shards, 2,000 clients, tmpfs with 250 µs per WAL write.
Compilers kept the machine's other cores busy, so the p99 before the transfers varies twofold. The figures are the median and the ninth decile of the p99 per 100 ms, in ms, before → during the transfers. No request failed.

| Procedure | Design | Seconds | Causal median | Strong median | Strong ninth decile |
|---|---|---|---|---|---|
| Drain, 107 MB | Unchanged | 2.4 | 0.4 → 1.2 | 1.3 → 3.1 | 4.4 → 9.2 |
| | | 1.6 | 0.5 → 1.9 | 1.3 → 5.1 | 4.1 → 36.9 |
| | B9 | 2.7 | 0.6 → 1.5 | 1.7 → 4.6 | 3.8 → 8.2 |
| | | 2.9 | 0.9 → 2.3 | 1.9 → 5.1 | 6.1 → 9.2 |
| | | 3.2 | 0.7 → 1.5 | 1.5 → 3.8 | 4.3 → 8.5 |
| | B9 with `snapshot_bytes_per_second = "50MiB"` | 4.3 | 1.0 → 1.5 | 1.8 → 3.8 | 5.1 → 6.1 |
| | | 3.7 | 0.6 → 1.4 | 1.3 → 3.6 | 2.8 → 6.1 |
| Rebuild, 137 MB | Unchanged | 2.8 | 0.8 → 1.0 | 1.9 → 3.3 | 3.3 → 5.6 |
| | B9 | 4.6 | 1.2 → 1.3 | 2.4 → 3.6 | 3.1 → 6.1 |

The pacer and the small chunks alone, without the paced checkpoint, made no difference beyond the noise: the worst half seconds had a strong p99 of 7.2 and 11.6 ms, against 6.1 to 16 ms.
In the simulator, two senders take at least 1.5 s for a serving receiver, and 1.1 s for an idle one, which is their own rate.

After the transfers, the ninth decile of the causal p99 was 24.6 ms in all four runs with the former client, and 3.6 to 4.6 ms in three with [the fix of its lookup](../bugs/availability/lookup-at-erased-replica.md).

## Warming the next leaders

The drain still missed the target, at 2.5 to 2.8 times the strong median. The guess was the sum of all threads that share the loops' cores. But only those of loads preempt a loop, and a profile had them at up to 0.6 cores.
A follower started all 64 loads of a warming request (H7) at once, which held its loop's core for milliseconds. A node that serves players now starts them 250 µs apart.
A limit on concurrent loads was not built, since its rate would depend on the disk's latency. The price is at most 4,000 records per second, so a move of a leader with 5,000 cold players takes at least 1.25 s.

| `time_faults.py drain --nodes 7 --server-cores 8`, idle machine, on the disk | Worst 2 s against the time before: causal p99 | Strong p99 |
|---|---|---|
| At once, two runs | 5.8; 6.0 | 2.8; 2.6 |
| 250 µs apart, one run directly after the second | 2.1 | 1.5 |

The snapshots took 4.2 s in both of the adjacent runs. `PlacementScenario.ServingNodeSpreadsTheLoadsThatWarmItsCache` covers it.

## Still open

The causal p99 of a drain is still slightly above twice the normal. The pacer sees only the loop's idle time, and not the store's writes and scans on its core. Shards of gigabytes were not measured.
