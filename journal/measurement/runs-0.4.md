# The runs behind the figures of 0.4.0

Model-labelled. These are all runs of the last two series for [performance.md](../../docs/performance.md), on two otherwise idle 32-vCPU VMs (AMD EPYC, one virtual disk). [other-targets](other-targets.md) has the earlier ones.
Series 1 is `2c097294` by `make optimized`. Series 2 is `70e1f887` by plain `make`, with the [changes of the Go and C# clients](../clients/language-bindings.md#on-an-idle-machine).
**All runs are short.** Where stated, two or three ran at once on disjoint cores, of which only one used the disk. They still shared memory bandwidth and caches. Latencies are the causal and the strong p99 in ms.

## The dense shape: TLS, and the first version

Series 1, alternating: `reference_run.py --shape dense --search-cores 6 --search-rates 14000 34000 --search-steps 8 --duration 2.5 --rest-seconds 6`, without and with `--tls`. Bold steps missed the limits.

| Per core | 14,000 | 15,892 | 18,040 | 20,478 | 23,245 | 26,386 | 29,952 | 34,000 | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|
| Plain | **1.34; 4.5** | **21; 39** | 0.83; 3.1 | 0.63; 3.2 | **1.97; 7.2** | 0.60; 3.7 | 0.67; 3.4 | 0.99; 4.1 | 0.77 |
| TLS | 0.51; 2.8 | 0.82; 3.7 | 0.57; 2.8 | **2.03; 6.5** | **1.23; 4.8** | **1.41; 4.6** | **1.12; 4.3** | **3.5; 11** | 0.21 |
| Plain | 0.35; 2.7 | 0.32; 2.5 | 0.33; 2.3 | 0.57; 2.8 | 0.40; 2.6 | **1.07; 5.4** | 0.54; 2.9 | 0.71; 3.3 | 0.07 |
| TLS | 0.46; 2.6 | 0.46; 2.7 | 0.69; 3.1 | **1.07; 4.4** | 0.76; 3.3 | 0.90; 3.6 | 0.92; 4.0 | **47; 60** | 0.13 |
| Plain | 0.36; 2.7 | 0.35; 2.5 | 0.46; 2.8 | 0.55; 2.9 | 0.51; 3.1 | **1.31; 5.5** | 0.77; 3.9 | **1.26; 6.0** | 0.13 |
| TLS | 0.47; 2.7 | 0.47; 2.7 | 0.50; 2.7 | 0.82; 3.8 | 0.69; 3.2 | 0.76; 3.4 | **1.60; 5.9** | **3.0; 9.6** | 0.07 |

The highest steps that held give ratios of 0.53, 0.88 and 0.88. The second is an upper bound, since the plain search held its last step. Most searches also missed a lower step, so none confirms a rate.

One pair at 120,000/s for 8 s with `--profile`, and no stolen time, had 35.4 µs per operation and 0.37; 2.7 without TLS, and 36.9 µs and 0.50; 2.7 with it. libcrypto had 3,558 of about 72,000 samples of the six cores, which is 2.5 µs per operation,
or 8% of the loops' time. The program's own samples grew by 2%. The median p99 of 100 ms grew from 0.35 to 0.48 ms, so the cost is in all intervals, and not only in those with a handshake.

`80f7bee` ran after each pair, with its own generator, beside the timing of the clients. It has no `--first-core` and no `shard compare`, so it rested for 8 s after the load instead. Steps of 3 s were phases of one run:

```sh
taskset -c 24-31 build/bin/tandemkv cluster start --data-directory /tmp/first --nodes 5 --shards 40 --set settings.cache_bytes=5GiB
taskset -c 16-23 build/bin/tandemkv-bench --config /tmp/first/cluster.toml --workload bench/workloads/peak.toml \
    --sessions 200000 --set client_count=2000 --threads 8 --rate 12000 --duration 21 \
    --set 'phases=[{name="1500",weight=1},{name="2248",weight=1,rate_factors={players=1.5}},...]'
```

| Per core | 1,500 | 2,248 | 3,369 | 5,050 | 7,568 | 11,343 | 17,000 |
|---|---|---|---|---|---|---|---|
| 8 cores | 0.97; 3.2 | **2.0; 4.5** | **1.8; 4.2** | **14; 24** | **88; 128** | **126; 219** | **38; 98** |
| 8 cores | 0.74; 2.9 | **1.9; 4.4** | **13; 20** | **6.3; 12** | **40; 67** | **98; 145** | **42; 70** |
| 6 cores | 0.81; 3.1 | **1.6; 4.0** | **2.5; 5.1** | **2.8; 6.5** | **8.3; 16** | **51; 78** | **72; 120** |

No operation failed, the audits passed, and the generator's delay had a p99 under 0.1 ms. So that version completes 17,000 per core, but holds the limits only at 1,500.

## Valkey

Series 1: `compare_peers.py --server-cores 6 --shards 40 --seconds 5 --rates RATE`. With 2,000 clients the systems alternated, with `--threads 24`. Multiplexed, they ran at the same time, with `--threads 8`. No operation failed.

| Clients | System, rate | Causal p99 | Strong p99, or the replicas' lag | CPU, µs per operation |
|---|---|---|---|---|
| 2,000 | TandemKV, 240,000 | **1.26**, 0.76, 0.78 | **5.6**, 3.5, 3.5 | 21 |
| | 280,000 | **1.15, 1.28**, 0.83 | 5.0, 4.4, 3.1 | 19 |
| | Valkey, 120,000 | **1.18, 1.25, 1.14** | 9, 6, 6 | 46 |
| | 140,000 | **1.58, 2.62, 1.62** | 14, 34, 12 | 40 |
| | 160,000 | **4.48, 3.58, 1.92** | **757**, 97, 16 | 35 |
| Multiplexed | TandemKV, 340,000 | 0.69, 0.72, 0.67 | 3.1, 3.1, 2.9 | 15 |
| | 400,000 | 0.86, 0.82, 0.78 | 3.5, 3.3, 3.4 | 13 |
| | Valkey, 340,000 | 0.70, 0.93, 0.65 | 7, 148, 121 | 17 |
| | 400,000 | 0.68, 0.58, 0.55 | 42, **747**, 6 | 15 |

The rates were chosen from the earlier searches, and did not bracket the limits. With 2,000 clients neither system held a rate three times, so the factor of 2 is not confirmed; the earlier search gave 1.7.
Multiplexed, the rates that held three times give 1.18, and TandemKV was not run above 400,000. Lower rates of Valkey with 2,000 clients were planned for series 2, which ran out of time.

## The reference and the small shape

Series 1, one search each, at the same time: `reference_run.py --search-cores 6 --search-rates 21000 50000 --search-steps 6 --duration 3 --threads 8`.

| Per core | 21,000 | 24,979 | 29,711 | 35,340 | 42,036 | 50,000 |
|---|---|---|---|---|---|---|
| On the disk, after a rest of 15 s | 0.59; 4.4 | 0.42; 2.8 | 0.46; 2.8 | 0.59; 3.1 | 0.59; 3.0 | 0.73; 3.4 |
| `--tmpfs` | 0.27; 2.2 | 0.29; 2.3 | 0.45; 2.6 | 0.50; 2.7 | 0.64; 2.9 | **1.05; 4.7** |

The disk's 50,000 exceed the target of 37,500, but that derives from full runs of 0.3.3, whose [own short search](reference-run.md#the-baseline) held 36,000. A search of 18 s ends before the disk stalls, so the target is not confirmed.

Series 2, alternating, beside one or two other benchmarks: `reference_run.py --shape small --duration 12 --rest-seconds 3`.

| | CPU, µs per operation | p99 |
|---|---|---|
| `3fa47af`, 10 cores | 107.7, 121.4, 104.4 | 0.31; 1.4, 0.38; 1.7, 0.30; 1.5 |
| 0.4.0, 5 cores | 122.7, 119.7, 119.5 | 0.42; 1.6, 0.37; 1.6, 0.38; 1.5 |

The release itself took 8% more on five cores than on ten, and an earlier pair had 109 against 107. The difference was not profiled.

## Faults

Series 1: `time_faults.py FAULT --duration 20 --rest-seconds 4`, and at the same time with `--tmpfs`. The others' p99 in each 2 s, as a multiple of 0.26 to 0.32 ms (causal) and 1.5 to 2.3 ms (strong). None of their operations failed.

| Fault | Disk: causal | Strong | tmpfs: causal | Strong |
|---|---|---|---|---|
| None | 1.0 1.0 1.0 1.0 1.3 0.8 | 0.9 0.9 0.9 0.9 0.9 0.8 | 1.1 1.0 0.9 1.0 1.2 1.0 | 1.1 1.0 1.0 1.0 1.0 1.0 |
| Failover, with outages of 36 and 26 ms, and 5 and 13 `rolled_back` on the dead node's shards | 1.5 1.2 1.1 1.1 1.1 0.9 | 1.0 1.0 0.9 0.9 0.8 0.8 | 1.6 1.1 1.3 1.3 1.1 1.3 | 1.3 1.1 1.3 1.2 1.2 1.3 |
| Rebuild, 165 MB in 3.2 and 3.8 s | 1.0 0.8 0.8 0.8 0.9 1.1 | 1.9 1.0 1.0 1.0 1.0 1.0 | **2.7** 1.4 1.2 1.2 1.3 1.5 | **2.7** 1.5 1.4 1.4 1.3 1.3 |
| Lag of 167,000 entries, which ends after the third | 1.1 1.1 1.2 **2.1** 1.1 1.0 | 1.1 1.1 1.1 1.5 1.1 1.0 | 1.0 1.1 1.4 1.4 1.1 1.5 | 1.1 1.1 1.3 1.4 1.4 1.4 |
| Auction, 100,000 bids/s | 1.9 1.5 1.3 1.2 1.0 1.2 | 1.1 1.0 0.9 0.9 0.8 0.8 | 1.6 1.5 1.8 1.8 1.7 1.5 | 1.3 1.2 1.3 1.3 1.4 1.3 |

## Cold logins and saves

Series 2, alternating, beside other benchmarks. One node holds 7.5 GB. It gets 6,000 logins/s for 3 s, 8,000 saves/s of 30 KB for 12 s, and then those saves with 1,500 logins/s for 3 s. The saves exceed its capacity, and no login failed.

```sh
bench/scripts/compare_kvrocks.py --systems tandemkv --cluster-set settings.memory_bytes=2GiB --duration=18 \
    --set=records.account.count=250000 --set=groups.saves.rate=8000   # And --server-cores 1 --temporary-directory /dev/shm
```

| Data, cores | Version | Logins: p99 | Per CPU second | Saves/s | Per CPU second | Both/s | The logins' p99 then |
|---|---|---|---|---|---|---|---|
| Disk, 2 | `3fa47af` | 7.3, 2.6, 5.8 | 4,201, 5,187, 5,342 | 7,137, 7,444, 5,632 | 6,112, 6,034, 5,024 | 6,743, 6,526, 8,712 | 32, 14, 2.1 |
| | 0.4.0 | 19, 1.6, 1.7 | 3,848, 4,759, 4,375 | 8,007, 5,305, 3,487 | 5,810, 4,218, 3,067 | 4,701, 9,489, 6,096 | 6.1, 13, 9.2 |
| tmpfs, 1 | `3fa47af` | 2.1, 3.9, 3.0 | 7,216, 7,187, 6,909 | 6,431, 5,944, 6,832 | 6,447, 5,959, 6,857 | 5,827, 6,785, 6,454 | 42, 40, 49 |
| | 0.4.0 | 1.7, 5.5, 98 | 8,061, 6,214, 7,583 | 5,200, 7,291, 4,494 | 5,922, 7,807, 5,625 | 3,727, 4,859, 3,182 | 61, 88, 270 |

**Overloaded saves are slower in four of six pairs:** +12, -29 and -38% on the disk, and -19, +23 and -34% on one core. The logins were not saturated; on the disk they took 9 to 22% more CPU time, which includes the load's remaining merges.

- On one core, the release kept its core 100% busy, and 0.4.0 80 to 93%. So the core idles while the store's threads are [held to their share](../storage/shared-core.md#result).
- On the disk, the two slow runs read 43 and 94 KB and wrote 98 and 144 KB per save, against the release's 34 to 39 and 89 to 94. So their merges had more to do, and [backpressure](rebuild-at-size.md#refused-saves) refused saves.
  The guess is that the merges were further behind at the end of the load. That is not verified, and 12 s are too short for a steady state.

## The archive

Series 2, with 16 cores: `time_archive.py cost --rate 100000 --sessions 200000 --duration 15`. The archiver used 15 to 16% of a core, and had no gap.

| | Alone | With one archiver | Change, % |
|---|---|---|---|
| Operations per second of the nodes' CPU time | 28,774, 29,223, 28,608 | 27,645, 27,917, 27,371 | CPU time +4.1, +4.7, +4.5 |
| Causal p99 | 1.01, 1.30, 0.99 | 0.98, 1.09, 1.07 | -2, -16, +8 |
| Strong p99 | 2.88, 3.23, 2.72 | 2.85, 3.01, 3.04 | -1, -7, +12 |
| Recovery point at worst, s | | 2.1, 2.2, 2.2 | |

The [earlier pair with +28%](../operations/continuous-backup.md#measurements) did not recur. The runs without an archiver differ by 31% among themselves.

The earlier throughput runs had two faults: their 168 MB were too few, and the first bases waited for the load's checkpoints, which favored four processes. These have 1.86 GB of accounts, whose bases take 1.26 GB.
The 20 nodes of the source and the 20 of the target shared 22 cores. Nodes and archive were on tmpfs, **so the disk cannot be the limit, and a control of it would show nothing.**

```sh
bench/scripts/time_archive.py throughput --nodes 20 --cluster-set settings.memory_bytes=1GiB --temporary-directory /dev/shm \
    --workload bench/workloads/deployment.toml --sessions 5000 --rate 5000 --duration 1 \
    --set=warmup_seconds=0 --set=client_count=10 --set=player.account_count=60000
```

| Seconds | One process | Its CPU time | Four | Their CPU time | Speedups |
|---|---|---|---|---|---|
| Archive the log | 14.0, 10.1, 10.2 | 9.6, 7.4, 7.5 | 4.0, 4.0, 3.8 | 7.8, 9.0, 8.4 | 3.5, 2.5, 2.7 |
| Take the bases | 10.8, 8.8, 8.7 | 8.9, 7.0, 6.8 | 3.9, 4.1, 3.8 | 7.6, 9.2, 8.4 | 2.8, 2.1, 2.3 |
| Restore from the log | 24.3, 22.0, 21.3 | 23.0, 21.8, 21.1 | 7.9, 8.5, 8.0 | 24.3, 26.1, 25.7 | 3.1, 2.6, 2.7 |
| The same as a dry run | 17.2, 13.6, 13.6 | 17.1, 13.6, 13.5 | 3.7, 4.0, 3.9 | 14.4, 14.9, 15.0 | 4.6, 3.4, 3.5 |
| Restore from the bases | 13.3, 13.1, 12.1 | 13.0, 13.0, 11.9 | 5.3, 5.5, 5.6 | 15.6, 15.6, 16.2 | 2.5, 2.4, 2.2 |
| The same as a dry run | 3.8, 4.0, 4.0 | 3.8, 3.9, 4.0 | 1.0, 1.1, 1.2 | 3.9, 4.1, 4.1 | 3.8, 3.6, 3.3 |

- A process that takes bases waits for 1.7 to 2.0 s, whether there is one or four. With only 46 MB, four processes also needed 1.8 s, on a busy machine. So that time is fixed, and without it the speedups would be 3.0 to 4.7. A larger run should therefore meet the target, but none was made.
- A restore scales until it writes. The target's nodes then take 70 to 79 CPU seconds on 22 cores, and each of four processes waits for them, or for the largest part, for 1.4 to 2.0 s. Their own CPU time also grows by 6 to 36%.

## Where the remaining time goes

The shares of the dense shape are in [where-the-time-goes](where-the-time-goes.md#the-distance-to-the-roofline). The causes of the small shape and of the faults are inferred from when the misses occur, and from earlier profiles. None of these designs is built.

| Missed target | The remaining time | The design that would remove it |
|---|---|---|
| Valkey, 2,000 clients | The kernel's path of a datagram per request and per reply, which is 40% of a loop in the dense shape | AF_XDP for the clients' datagrams |
| Valkey, multiplexed; the reference shape | Execution and replication on five replicas, with a flat profile. An iteration grows with its batches, so the causal limit is reached at about half of the capacity | Followers that keep only the log until a checkpoint |
| The reference shape on the disk, in full runs | Five replicas write 1.5 KB per operation to one disk, which stalls after half a minute at 300 MB/s | Tables on three of five replicas, or a disk per node |
| TLS | 2.5 µs per operation in libcrypto, which expands a key for each datagram | Encrypting an iteration's datagrams together, with a multi-buffer AES-GCM and stored key schedules. OpenSSL has no such interface |
| Small shape | A wake-up and an iteration for nearly every packet. [Echo servers](../network/small-nodes.md#the-floor) need 37 to 42 µs for the clients' packets alone | Fewer and larger batches between nodes, at the cost of the strong latency |
| Rebuild, lag, auction and drain | The loops that serve the players also send, receive and apply the additional entries and snapshots, in bursts | One budget of time per iteration for all such work, whose size follows the clients' queueing delay |
| Overloaded saves | Merges with one outstanding request, in a capped share of the core | A merge that overlaps its reads, its CPU work and its writes, in slices of the loop instead of a gated thread |
| Four archivers | A fixed wait at the start | None is needed for data that takes minutes |
| Four restores | The target executes and replicates each record as a request | Building the target's tables in the restoring process, and installing them as snapshots |

## On a busy machine

At `231440d8`, on eight cores that builds and tests also used, with a load average of 30 to 50 on 32 cores. They were last in series 2, which ran out of time.

`time_backup.py --cluster-set settings.memory_bytes=2GiB` wrote backups of 1.81 GB in 59, 50 and 72 s. A restore took 38 s, and a scan of 100,000 keys 3.2 s. No request failed.
The players' causal p99 was 65, 121 and 58 ms alone, and 64, 160 and 164 ms beside a backup, with up to 29 s of stolen time. So these runs do not show what a backup costs the players.

`clients/timing/time_interfaces.py`, in requests/s against one node on tmpfs:

| Value bytes | Sessions | Items | C++ polled | C++ | C | Python |
|---|---|---|---|---|---|---|
| 100 | 1 | 0 | 14,953 (13,046 to 16,203) | 14,069 (11,822 to 15,956) | 10,985 (8,381 to 11,814) | 7,250 (5,353 to 8,266) |
| 100 | 1,000 | 0 | 375,132 (357,110 to 409,779) | 352,297 (299,550 to 399,997) | 129,689 (128,167 to 158,000) | 34,091 (22,218 to 34,919) |
| 65,536 | 1 | 0 | 7,287 (6,668 to 7,740) | 5,597 (5,244 to 6,476) | 4,109 (4,012 to 5,018) | 4,039 (3,966 to 5,027) |
| 65,536 | 16 | 0 | 15,287 (14,126 to 22,955) | 20,769 (17,013 to 21,068) | 19,116 (16,156 to 19,665) | 13,953 (13,260 to 21,115) |
| 1,048,576 | 1 | 0 | 538 (523 to 701) | 515 (510 to 663) | 434 (398 to 520) | 477 (461 to 634) |
| 0 | 1 | 1 | 29,102 (17,591 to 47,999) | 9,412 (7,721 to 19,002) | 11,085 (8,352 to 21,655) | 5,616 (4,316 to 8,710) |
| 0 | 1 | 100 | 9,547 (8,951 to 10,153) | 7,012 (4,615 to 7,297) | 5,889 (4,038 to 7,897) | 1,894 (1,851 to 3,083) |
| 0 | 1 | 4,000 | 1,498 (1,483 to 1,600) | 1,364 (1,229 to 1,549) | 1,252 (1,087 to 1,451) | 199 (174 to 201) |

`shared_records.py --duration=8` did run in series 2, on tmpfs and ten cores, beside two other benchmarks. Each figure is one run.

| Case and offered rate | Completed per second | p50; p99, ms | Failed |
|---|---|---|---|
| `pay_two`, 333 | 347 | 45; 139 | 0 |
| `pay_two`, 360 | 372 | 365; 1,245 | 2, of which one was a `conflict` |
| `pay_one`, 40,000 | 39,993 | 672; 1,622 | 63, after one timeout |
| `add_two`, 25,000 | 25,057 | 40; 483 | 0 |
| `auction`, 100,000 | **34,698**, and 50,039 with `3fa47af` | Timeouts | Both were overloaded |
