# Why one machine does not hold 900,000 operations/s at 1 ms

## The target and the result

The target was 900,000 operations/s of the main job with a causal p50 of 150 µs and a p99 of 1 ms,
with 400 shards of 5 replicas and the load generator on one 32-core VM. The causal limits hold to
about 300,000. At 900,000 the machine completes 830,000 to 890,000, with failures.

## Roofline

| Resource | Cost here | At 900,000 operations/s |
|---|---|---|
| A request alone in its packet | About 9 µs of kernel time at each end | 16 cores |
| Server work without packets and store | About 5 µs of the main mix; 3 µs of `single_record.toml` | 4.5 cores |
| Generator and client library | About 6.5 µs | 6 cores |
| WAL writes | 70 µs each, 1,500 to 2,200 per second and node | 1.5 cores on 10 nodes |
| Store | 2.8 µs or more per cell, on five replicas | 4 to 6 cores |
| Disk | About 180 B of WAL and 110 B of checkpoint per operation and replica, plus compaction | 1.3 to 2.3 GB/s |

These are estimates from profiles. A median of 150 µs leaves no time to batch: ten generator threads
and ten nodes have 100 connections, so each carries a request every 110 µs. The sum is then 32 cores or
more, on vCPUs that appear to be hyperthreads. Batching submissions removes most of the first line, and
then the disk is the limit: it wrote 1.3 to 1.8 GB/s, and the WAL's sync p99 rose to 80 to 160 ms. Fifty
replicas' worth of checkpoints share the one device whose flush every strong request waits for.

## What was tried at 900,000

| Setup | Completed | Sync p99 |
|---|---|---|
| 15 nodes, no batching (the generator fell behind) | 809,000 | 90 ms |
| 10 nodes, 200 µs batches, compaction every 12 runs, other work on 9 cores | 726,000 | 164 ms |
| 10 nodes, 500 µs batches, compaction every 52 runs | 833,000 | 90 ms |
| The same with 200 µs batches and a tenth of the saves | 886,000 | 82 ms |
| 15 nodes, 500 µs batches, a tenth of the saves | 835,000 | 2.6 s |

More nodes made it worse: each adds a WAL writer and ten connections.

## Fan-in

With 2,000 clients, one Valkey primary saturates at about 45,000 operations/s, or 22 µs per request,
so the kernel's share on this machine is near 18 µs, wake-ups included. The 5% strong writes add about
0.25 packet pairs per operation. That allows some 44,000 operations per core-second, and we reach
30,000 sustained and 39,000 saturated. Twice Valkey's durable 24,600 is beyond that limit over TCP;
tcp-or-udp.md has the alternative.

## A second look

The loops are always busy at these rates, since spare time becomes smaller batches. At 600,000 operations/s the
machine sent 1.45 million TCP segments per second, and half of a loop's time was in the kernel. That half shrinks
under load. The other half does not: 7 to 8 µs of user time per operation with 400 shards, not the 5 above.
Its profile is flat and made of cache misses: 12% of a loop in the cell prefetcher, 10% in the allocator, 8% in
completion records, and no other function above 3%.

| Attempt | Result |
|---|---|
| Prefetch a client's completion records in a second step (added in `fcd67d2`, removed in `f58998d`) | User time 7.04 and 7.22 µs per operation, against 6.95 and 7.02. The misses only moved |
| Huge pages for the whole heap, not only the reserve | 8.46 and 8.14 µs, against 8.33 and 8.19 |
| Five nodes in place of ten, for fewer WAL writers | Saturated at 450,000 operations/s |
| Pinning | See core-pinning.md |
| Less disk traffic beside the WAL | See disk-stalls.md |

The disk is the harder limit. The workload's values are 126 B per operation on average, so five WALs take about
750 MB/s at 900,000 operations/s, and checkpoints about as much again. The disk sustains 370 to 470 MB/s in its
slow periods. The saves of 5 minutes at that rate, 60 GB, would not fit on it beside the rest either.

The strong limit fails for a third reason. Ten WALs take turns on one device, so a sync takes about 1 ms
where an idle one takes 0.13 ms. A purchase waits for the sync in progress and then for its own, on four of five
nodes. Trades and contested claims are 30% of strong requests and need two such rounds, so they set the p99 at
about four syncs, where the target allows two.

Not tried: a RocksDB without assertions, and one WAL shared by the nodes of a machine.

## How far the figures repeat

All of performance.md was measured twice within two hours, at `9a465c6` (that page at `4ed9471`) and at `b67c143`. The
commits differ only in recovery, so the differences show the noise of the machines and of the peers' rate search.

| | First | Second |
|---|---|---|
| Completed of 900,000/s over 60 s | 781,000 | 683,000 |
| Per core against durable Valkey: multiplexed, fan-in | 2.2x, 1.10x | 2.1x, 1.04x |
| Against asynchronous Valkey, multiplexed | 1.3x | 1.6x |
| Throughput with TLS | 7 to 15% less | 0 to 5% more |

At the first, 5 minutes at 200,000/s had no failure, a causal p99 of 1.8 ms and a strong p99 of 20 ms. So no rate was found that keeps
the target's limits for 5 minutes.
