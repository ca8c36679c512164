# The measurements of version 0.1.0

This was the performance page of that version. "Current" means its code.

All runs use commit `9122409`, durable settings, checked answers and open-loop load ([method](../../docs/benchmark.md)), and passed
the audit. They ran on 32-vCPU AMD EPYC VMs with 125 GiB and one virtual disk, which hold both the nodes and the load
generator. The VMs share their hosts, so their speed varies by about 30% within an hour.
The disk writes up to 1.7 GB/s, but
falls to about 400 MB/s for 20 s at a time. Latencies are p50 / p99, semicolons separate runs, and other figures are single runs.
A failed operation counts as a timeout of 2 s.

## Targets

| Target | Result | |
|---|---|---|
| 900,000 operations/s for 5 minutes, with causal 150 µs / 1 ms and strong p99 5 ms | Over 60 s, 859,000 complete, and 4% fail. The p50 limit holds to 450,000 in short runs; no long run kept the p99 limits | **Missed** |
| Multiplexed: 2x Valkey's durable mix per core, above its asynchronous mode, 30x etcd | 2.3x, 1.3x, 122x | Met; the aim of 4x is **missed** |
| Fan-in: 2x Valkey's durable mix | 1.4x; saturated, 1.2x. An [earlier profile](../network/fan-in.md) reached about 80% of the kernel's limit | **Missed** |
| Fast path with a round trip of 2 ms: 0.6x | 0.58x; 0.55x; 0.56x | Met; **missed** on [separate machines](scale-runs.md#the-fast-path) |
| Fast path on loopback no worse than without witnesses | p50 1.33x; 0.99x; 0.87x. p99 1.53x; 1.05x; 0.82x | **Missed** at p50 in one run of three, and at p99 in two |
| Hot auction: 100,000 bids/s, or 30,000 with escrow, at a p99 of 10 ms | Both rates; p99 at most 3.7 and 8.1 ms | Met |
| Other records' p99 within 1.5x meanwhile | 1.9x; 2.9x; 0.8x. With escrow 2.0x; 0.7x; 0.6x | **Missed** in three runs of six; always below 0.8 ms |
| Lag of 100,000 entries: independent p99 within 1.5x, normal within 2 s | 0.9x, 1.6 s | Met |
| Memory meanwhile grows by less than 128 MiB | Client 38 MiB, node 64 MiB | Met in this run; the heap's next step, 128 MiB, is a **miss** and [has occurred](special-loads.md#memory-growth-under-lag) |
| Overload at 3x capacity: 90% of capacity, normal within 2 s | 99%; 119%; 141%. 1.7; 0.9; 0.7 s | Met in these runs; [some earlier ones](../network/overload.md#slow-recovery) missed |
| A connection storm, likewise | 100%, 0.1 s | Met |
| A node dies at peak: others' p99 within 2x | At 300,000 operations/s: failover 0.6 to 1.2x; rebuild 0.8x; 2.1x; 0.4x. At 900,000: 18x; 20x; 9x late in the rebuild | **Missed** in one run of three at 300,000, and at 900,000 |

[journal/measurement/single-machine-limits.md](single-machine-limits.md) has the roofline behind the misses.

## The main job

`peak.toml` with 2 million sessions on 10 nodes and 400 shards, with `memory_bytes = "11GiB"` and pinned loops. Each run
follows its bulk load at once.

```sh
bench/scripts/measure_all.py --output-directory results --pin-cores --sections sweep main_job_crash
bench/scripts/measure_all.py --output-directory results --pin-cores --sections peak --peak-rate 300000 --peak-seconds 300
bench/scripts/measure_all.py --output-directory results --pin-cores --sections peak --peak-rate 900000 --peak-seconds 60
```

| Seconds | Offered/s | Completed/s | Per server core-second | Causal, ms | Strong, ms | Failed |
|---|---|---|---|---|---|---|
| 6 | 100,000 | 100,000 | 12,500 | 0.08 / 2.2 | 2.3 / 11 | 0 |
| 6 | 200,000 | 200,000 | 18,000 | 0.05 / 0.52 | 1.4 / 5.4 | 0 |
| 6 | 300,000 | 300,000 | 25,600 | 0.06 / 0.41 | 1.4 / 8.8 | 0 |
| 6 | 450,000 | 450,000 | 38,400 | 0.13 / 1.3 | 2.7 / 14 | 0 |
| 6 | 600,000 | 600,000 | 53,000 | 0.19 / 1.1 | 2.6 / 12 | 0 |
| 6 | 750,000 | 750,000 | 61,500 | 0.32 / 1.8 | 4.3 / 21 | 0 |
| 6 | 900,000 | 900,000 | 74,700 | 0.35 / 2.4 | 8.6 / 56 | 0 |
| 300 | 300,000 | 300,000 | 25,500 | 0.07 / 1.5 | 1.8 / 45 | 0 |
| 60 | 900,000 | 859,000 | 69,900 | 0.74 / timeout | 356 / timeout | 2,338,605 |

![Latency against offered load](../plots/latency-by-load.png)

A loop with time to spare spends it on smaller batches and on polling, so the figure per core rises with the load.
Strong latency includes transactions. The long runs include checkpoints and compactions. With the ten WALs, those need more
than the one disk writes in its slow periods, and requests then time out ([journal](../storage/disk-stalls.md)).

With a SIGKILL and a restart in 60 s at 200,000 operations/s, on 5 nodes and 16 shards, the longest outage was
103 ms, and 85 causal writes were lost and reported.

These runs load 2 million players of about 1 KB each. The largest data sets are in [scale-runs](scale-runs.md#data-beyond-memory):
8.5 and 13.6 GB per node. No test came near 3 TB.

## Against the baseline

Commit `80f7bee` ([baseline](baseline.md)) and the current code ran alternately, each with its own generator, unpinned.
In the second command, the baseline has `settings.cache_bytes=4GiB` instead.

```sh
bench/scripts/sweep_rates.py --workload bench/workloads/peak.toml --duration 10 --sessions 500000 --rates 200000 700000
bench/scripts/sweep_rates.py --workload bench/workloads/peak.toml --duration 10 --nodes 10 --shards 400 \
    --threads 10 --cluster-set settings.memory_bytes=11GiB --rates 300000 900000
```

| Shards, offered/s | | Baseline | Current |
|---|---|---|---|
| 16, 200,000 | Causal, ms | 0.19 / 0.86; 0.15 / 0.70; 0.13 / 0.47 | 0.16 / 1.6; 0.18 / 0.62; 0.17 / 0.72 |
| 16, 700,000 | Completed/s | 509,000; 554,000; 566,000 | 651,000; 699,000; 700,000 |
| | Failed | 1,650,000; 1,188,000; 1,071,000 | 454,000; 0; 0 |
| | Per server core-second | 99,000; 107,000; 109,000 | 104,000; 104,000; 106,000 |
| 400, 300,000 | Causal, ms | 0.40 / 1.7; 0.44 / 1.9; 0.36 / 14 | 0.15 / 8.3; 0.12 / 2.3; 0.12 / 0.58 |
| | Strong p99, ms | 9.7; 11; 34 | 22; 7.6; 7.3 |
| | Failed | 0; 0; 0 | 0; 0; 0 |
| 400, 900,000 | Completed/s | 759,000; 815,000; 854,000 | 869,000; 892,000; 893,000 |
| | Failed | 1,258,000; 721,000; 303,000 | 244,000; 1,200; 3,900 |
| | Causal p50, ms | 118; 55; 42 | 3.1; 0.51; 0.70 |
| | Per server core-second | 75,000; 79,000; 82,000 | 76,000; 75,000; 78,000 |

Capacity is higher, and the causal p50 with 400 shards is lower. The p99 below saturation and the throughput per core overlap.

## Peers

`single_record.toml` (128 B values, 60% writes, 5% strong) on five replicas of TandemKV, Valkey 9.1 and etcd 3.4, in three
alternating runs. Multiplexed clients submit every 1 ms; fan-in is 2,000 clients without pipelining.

```sh
bench/scripts/compare_peers.py --peer-directory /tmp/peers/bin --shapes multiplexed --set submit_interval_us=1000
bench/scripts/compare_peers.py --peer-directory /tmp/peers/bin --shapes fan-in
```

| Clients | System | Per server core-second | When saturated | Operations/s | Causal, ms | Strong, ms |
|---|---|---|---|---|---|---|
| Multiplexed | TandemKV | 202,500; 201,700; 204,200 | 207,400 | 1,131,400 | 1.6 / 36 | 10 / 54 |
| | Valkey, durable | 89,900; 86,600; 93,800 | 120,000 | 331,500 | 446 / 3,670 | 336 / 3,670 |
| | Valkey, asynchronous | 154,900; 156,900; 152,600 | 163,000 | 520,300 | 152 / 2,359 | 29 / 2,294 |
| | etcd | 1,486; 1,660; 1,768 | 3,415 | 7,800 | 7.1 / 446 | 8.0 / 451 |
| Fan-in | TandemKV | 54,000; 55,000; 55,900 | 74,800 | 283,000 | 26 / 104 | 44 / 120 |
| | Valkey, durable | 40,500; 40,500; 37,500 | 60,000 | 59,900 | 28 / 84 | 100 / 279 |
| | Valkey, asynchronous | 31,600; 33,500; 31,000 | 67,600 | 50,300 | 0.56 / 7.6 | 0.55 / 7.4 |
| | etcd | 1,221; 1,401; 1,231 | 1,795 | 6,700 | 7.6 / 647 | 9.0 / 655 |

Each system runs at the most efficient rate that it sustained for 2 s. That is at the edge of saturation, so the latencies
mostly measure queues. No operation failed. Against durable Valkey's best saturated figure, the multiplexed ratio is 1.7x.
Asynchronous Valkey can lose writes that it has acknowledged as strong.

## Failures and special loads

`bench/scripts/measure_all.py --output-directory results --pin-cores` measures this section and the next. They use
5 nodes and 16 shards, beside 100,000 operations/s of the main mix, unless stated.

| Hot auction | Bids/s | Bid, ms | Others' causal p99 before and during, ms |
|---|---|---|---|
| 20,000 bidders | 100,000 | 1.1 / 3.7; 1.1 / 3.2; 1.1 / 3.3 | 0.20, 0.37; 0.20, 0.58; 0.85, 0.71 |
| 1,000 bidders | 100,000 | 1.0 / 3.5 | 0.28, 0.27 |
| With escrow | 30,100 | 2.4 / 7.4; 2.1 / 5.9; 2.8 / 8.1 | 0.24, 0.47; 0.54, 0.39; 0.94, 0.57 |

The auction's fast path returns 0.2 s after the auction. Other records slow down most on the node that leads it,
since they share its event loop ([journal](special-loads.md)).

**Replication lag.** One shard reached 166,000 pending entries. Independent sessions had a causal p99 of 1.8 ms before,
1.7 ms during, and 4.4 ms in the 2 s of recovery. Dependent requests failed at their deadline. The largest node grew by 64 MiB, in the heap's
steps of 64 MiB and including the ordinary traffic's data. At ten times the write rate, the backlog stayed at its cap of 200,000,
and the node grew by 128 MiB.

![Replication lag](../plots/replication-lag.png)

**Leader crash** with a backlog. The shard was unavailable for 63 ms, and 10,867 uncommitted causal writes were lost and reported.

![Leader crash](../plots/leader-crash.png)

**A node dies** at 300,000 operations/s on 10 nodes and 400 shards, and returns after 4 s. Its shards were unavailable for
70; 61; 77 ms. Sessions on a shard that it did not lead had a causal p99 of 0.72; 0.49; 1.4 ms before, 0.44; 0.61; 0.90 ms in the failover,
0.54; 1.0; 0.63 ms in the first 2 s of the rebuild, and 0.59; 0.34; 0.61 ms in the next 7 s ([journal](../network/rebuild-latency.md)).
At 900,000 operations/s (`--rate-factor 3 --cluster-set settings.memory_bytes=11GiB`) those were 16, 4.3, 8.7 and 295 ms.
The shared disk's sync p99 was 1.4 s in that run, and 2,869 operations failed. Two more runs, under a profiler, ended at 23 and 12 ms.
The WALs alone keep the disk busy, so the rebuild's checkpoints delay commits.

![A node dies](../plots/node-failure.png)

**Overload.** The nodes share two cores, where their capacity is 193,000 to 257,000 operations/s. Offered three times that, they
completed 99 to 141% of it, and refused the rest with `overloaded`, apart from 722 to 1,037 other errors.

![Overload](../plots/overload.png)

| Case | Result |
|---|---|
| 2,000 clients connect at once | The first second completes all of its load; the worst causal p99 of 100 ms is 16 ms |
| A follower runs 10% of the time | No failure; causal p99 1.8 ms before and 1.2 ms during |
| 3 of 5 replicas | Strong p50 1.4 ms before and 0.85 ms during; p99 41 ms in the first second; 73 failures |
| A million records expire | No failure; causal p99 0.87 ms, and 5.1 ms in the worst 100 ms |

## Other shapes

| Workload | Operations/s | Causal, ms | Strong, ms |
|---|---|---|---|
| `single_record.toml` on loopback, 99% fast | 20,000 | | 0.85 / 2.0; 0.60 / 1.3; 0.61 / 1.4 |
| Alternating with `--no-witnesses` | 20,000 | | 0.64 / 1.3; 0.61 / 1.2; 0.69 / 1.7 |
| With a round trip of 2.1 ms | 5,000 | | 2.8 / 3.7; 2.6 / 3.1; 2.6 / 3.1 |
| Alternating with `--no-witnesses` | 5,000 | | 4.7 / 5.3; 4.7 / 5.6; 4.7 / 5.4 |
| `half_strong.toml` | 100,000 | 0.12 / 0.54 | 0.66 / 2.2 |
| `all_strong.toml` | 100,000 | | 0.62 / 2.2 |
| `shard_hopping.toml`: every write waits at the barrier | 100,000 | 0.82 / 8.7 | |
| `strong_after_causal.toml` | 50,000 | 0.07 / 0.23 | 0.82 / 2.0 |
| `large_values.toml`: the small requests | 100,000 | 0.12 / 1.4 | 1.0 / 8.2 |
| Its 64 KiB and 1 MiB requests | 420 | 0.18 / 1.6 | 6.7 / 15 |

An idle node uses 0.6% of a core with 16 shards, and 0.9% with 400.

With TLS, saturated multiplexed throughput of `single_record.toml` was 1,185,000; 925,000; 1,219,000
operations/s, against 1,188,000; 1,188,000; 1,241,000 without.
