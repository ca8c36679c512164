# The targets beside the dense shape's rate

Model-labelled. Idle 32-vCPU VMs (AMD EPYC) with one virtual disk, five nodes on six cores, and datagrams. Each figure is **one short run**, without a checkpoint unless stated,
so a rate is an upper bound. Latencies are the causal and the strong p99 in ms. In the first series, at `6716eced`, the host stole at most 0.06 cores, and an echo probe beside one run had a p99 of 0.35 ms.

## Valkey's setup decided the earlier comparisons

They let 25 Valkey processes compete for the cores with equal priority, while TandemKV pins its loops. Pinning each primary to a core, and giving the replicas the idle priority, changed the result.
`single_record.toml`, 40 shards, steps of 3 s:

| Clients | System | Highest rate within the limits | Next step |
|---|---|---|---|
| 2,000 | TandemKV | 200,000: 0.65; 3.0 | 238,000: 1.01; 3.8. 283,000: 1.5; 5.6 |
| | Valkey, as before | 42,000: 0.96 | 50,000: 1.09 |
| | Valkey, pinned | 119,000: 0.92 | 142,000: 3.5 |
| Multiplexed | TandemKV | 337,000: 0.85; 3.3 | 400,000: 1.07; 3.4 |
| | Valkey, as before | 100,000: 0.77 | 119,000: 1.18 |
| | Valkey, pinned | 1,345,000: 0.87 | 1,600,000: 7.0 |

The old setup would have shown gains of 4.8 and 3.4 times. The pinned one is now the only one. But **its 1,345,000 was wrong too**: a second series measured the replicas' lag after 3.4 s of load.

| Clients | Rate: p99; lag |
|---|---|
| 2,000 | 100,000: 0.94; 7 ms. 125,000: 1.5; 4 ms. 160,000: 1.7; 14 ms |
| Multiplexed | 600,000: 0.48; **1.7 s**. 950,000: 0.83; **2.3 s**. 1,300,000: 1.4; **2.9 s** |

The primaries used their whole cores for small batches, so the replicas hardly ran. A run now needs a lag of at most 250 ms, and Valkey's multiplexed clients pipeline for 250 µs.
On a busy machine, whose latencies mean nothing, the lag at 300,000/s was 527, 6 and 81 ms with intervals of 125, 250 and 400 µs, and above 600 ms at 600,000/s with each.
So Valkey's multiplexed rate with five current copies is probably between those two. **It has not been searched on an idle machine.**

## Shapes

| Run | Result |
|---|---|
| Dense, steps of 2.5 s, per core | 27,283: 0.86; 3.7. 31,340: 1.10; 4.1 |
| The same with TLS | 18,000: 0.73; 3.3. 20,677: 1.18; 4.7. 27,283: 1.95; 7.2 |
| Reference on the disk, steps of 3 s, per core | 25,000: 0.68; 3.5. 30,348: 1.04; 4.7. 44,721: 1.44; 6.3. 80,000: 6.8; 24 |
| Reference on tmpfs | 35,000: 0.82; 4.1. 41,692: 1.09; 4.7. 59,161: 1.89; 7.6. 83,948: 6.1; 21. Overloaded at 100,000 |
| Small, 12 s, on 5 cores | 109 µs per operation; 0.33; 1.3 |
| The same with `3fa47af` on 10 cores | 107 µs; 0.30; 1.4 |
| Dense at 90,000/s for 12 s, without and with WAL stalls of 50 ms every 1.5 s | 0.33; 2.40, and 0.37; 2.53 |

With batching clients, the causal limit ends a search at under half of the rate that the cores can complete.

The second series had the dense shape at 138,000/s for 10 s: 34.0 µs per operation with 0.53; 2.9, and with TLS 36.0 µs with 1.28; 5.1. So TLS costs 6% of CPU time, but doubles the p99.
Handshakes still ran in the window, and intervals of 4 to 5 ms occurred after 3.0, 5.9 and 7.5 s. **Their cause was not found.**

## TLS

A third series follows.

## The wait of batching clients

A client with many sessions waited for up to 250 µs. The second series changed one constant at a time. The figures are the causal p50, and the median of the causal p99 per 100 ms, in µs.

| Variant | `single_record.toml`, 550,000/s on the disk | `peak.toml`, 400 shards, 400,000 sessions, 240,000/s on tmpfs |
|---|---|---|
| Unchanged | 527; 1,663 | 359; 959, and again 323; 703 |
| **A wait of 125 µs (chosen)** | 363; 1,535 | 195; 575 |
| 60 µs | 311; 1,535 | 179; 575 |
| Clients do not send at the same instants | 487; 1,535 | |
| Links get half of the clients' time, instead of twice | 499; 1,407 | 315; 639 |
| Four and two times as many flush groups | 487; 1,279 | 315; 767 |
| Those, and 125 µs | 403; 1,407 | 221; 671 |
| A `batch_window` of 2 and 1 ms, and 125 µs | 535; 1,407, and 495; 1,407 | |

The shorter wait took 1 to 3% more CPU time here. On a busy machine it took 8 to 12% more, at 400,000 and 450,000/s, and it will cost more at low rates, where [the loops have time to spare](../network/batching-rule.md).
Its gain in the p99 is within the spread of the unchanged runs; that in the p50 is not. Less time for links was not chosen, since it needs a test under overload, nor were more groups, which cost packets in the dense shape.
No variant held 550,000/s, at which the nodes use 5.3 of six cores. At 715,000/s the p99 was 2.6 ms. A loop's iteration then grows with its batches, so only a lower cost per operation would help.

## Players beside a fault

`time_faults.py`, at 60,000 operations/s. The others' p99 in each interval of 2 s, as a multiple of that in the 8 s before, which was 0.28 to 0.39 and 1.9 to 2.7 ms. None of their operations failed.

| Fault | Causal | Strong |
|---|---|---|
| None | 1.0 0.9 1.0 1.0 1.3 1.0 1.0 | 0.9 0.9 0.9 0.8 1.0 0.9 0.8 |
| Failover, with an outage of 28 ms and 19 failed operations on the dead node's shards | 1.3 1.2 1.3 1.2 1.3 1.3 1.3 | 0.9 1.0 1.1 0.9 1.0 1.1 1.0 |
| Rebuild, 162 MB in 2.7 s | 1.3 1.1 1.0 1.1 1.2 1.3 1.2 | 1.8 1.0 0.9 1.0 0.9 1.0 0.9 |
| Lag of 167,000 entries, which ends after the third | 1.1 1.2 1.2 1.6 1.2 **2.4 2.2** | 1.0 0.9 1.0 1.3 1.0 1.3 1.3 |
| Auction, 100,000 bids/s | 1.5 1.3 1.3 1.5 **2.3 2.5** 2.0 | 0.9 0.8 0.8 0.8 1.1 1.1 1.1 |
| Drain, 128 MB in 4.7 s, seven nodes on eight cores | **2.8 5.8 3.8 3.9** 1.4 1.3 1.3 | 1.5 **2.8** 1.7 **2.3** 1.2 1.1 1.1 |
| The second series: drain | **3.1 6.0 5.0 3.3** 1.4 | 1.8 **2.6 2.2** 1.9 1.1 |
| Drain with [paced warming](../network/snapshot-pacing.md#warming-the-next-leaders) | 1.4 **2.1** 1.5 1.7 1.9 1.2 1.1 | 1.5 1.5 1.4 1.2 1.1 0.9 0.9 |
| None, with `checkpoint_wal_bytes` of 200 MiB | 1.0 1.0 1.0 1.2 1.3 1.2 1.1 | 1.0 0.9 0.9 1.1 1.0 1.2 1.2 |
| Lag, with 4 GiB | 1.1 1.2 1.4 1.7 1.3 1.2 1.3 | 1.0 1.0 1.2 1.2 1.2 1.1 1.2 |
| Auction, with 4 GiB, and 0.6 s of stolen time | **2.8** 1.8 1.9 **2.3** 1.9 **2.5** 1.7 | 1.5 1.1 1.1 1.2 1.1 1.2 1.0 |

The late peaks of the first series came when the added writes should have started a checkpoint. Postponing it removed the lag's, but not the auction's, so that guess explains at most one of them.
The auction triples the cluster's rate, and all five loops replicate its record. The others' causal p99 stayed below 1 ms.
