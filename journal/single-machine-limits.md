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

## Not tried

- A WAL that does not zero-fill new segments under heavy load. Until the first checkpoint recycles
  them, the fill doubles the WAL's bytes, and all of the runs above include that phase.
- Large values outside the sorted files, and a RocksDB without assertions.
- Followers that drop large cells from their cache after write-back.
