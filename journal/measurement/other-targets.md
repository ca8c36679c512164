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
So Valkey's multiplexed rate with five current copies is probably between those two.

### The final setup

Steps of 3 s, and then three alternating runs at each system's best step. Multiplexed is at `9885cde2`, with runs of 6 s; 2,000 clients are at `a73e617a`, with runs of 5 s. The figures are the causal p99, and Valkey's lag.

| Clients | System | Best step; the next | Three runs at the best step | CPU, µs per operation |
|---|---|---|---|---|
| 2,000 | TandemKV | 283,000: 0.98. 308,000: 7.5 | 0.78, 0.97, **1.02** | 18.3 to 18.4 |
| | Valkey | 168,000: 0.93. 183,000: 1.6 | **1.14, 1.25, 1.46** | 32.8 to 32.9 |
| Multiplexed | TandemKV | 400,000: 0.98. 436,000: 1.15 | 0.95, **1.09**, 0.99 | 13.1 to 13.3 |
| | Valkey | 400,000: 0.58; 64 ms. 436,000: 0.61; 729 ms | 0.74; **882 ms**. 0.88; 58 ms. 0.68; 158 ms | 14.5 to 14.6 |

The best steps give 1.7 and 1.0 times Valkey's rate, so both targets are missed. Neither system held its best step in every run. With 2,000 clients, Valkey held 141,000/s in one step, at 0.80.
Multiplexed, only the lag of its replicas limits Valkey: its primaries answered 800,000/s with a p99 of 0.70.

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
Intervals of 4 to 5 ms occurred after 3.0, 5.9 and 7.5 s.

## TLS

Dense, runs of 10 s. The figures are the causal p50, p99 and p99.9 in µs. Series 3 is at `9885cde2`, and series 4 at `a73e617a`, on another VM.

| Variant | Series 3, 138,000/s | Series 3, 165,000/s | Series 4, 138,000/s |
|---|---|---|---|
| Without TLS | 116; 451; 887 | 143; 575; 1,343 | 120; 495; 1,039 |
| TLS, a thread for each poll of the credentials | 191; 1,151; 3,071 | 251; 1,663; 4,479 | 165; 919; 2,719, and 157; 759; 2,207 |
| The same with a warm-up of 6 s | 193; 1,359; 9,215 | | |
| TLS without any poll | 191; 1,039; 6,527 | 237; 1,215; 3,839 | |
| **TLS, one thread for all polls** | | | 171; 807; 2,911, and 179; 791; 2,079 |

A search of series 4, in steps of 2.5 s, held 30,080 per core without TLS (0.89; 3.8). With TLS it held no step: 21,000 had 1.09; 4.3, 27,495 had 1.65; 5.8, and 30,080 had 11; 21.
The two fixed runs held 23,000, which is 0.76 of that rate. **So the target of 0.85 is still missed, and most of the gap is not explained.**

- **The clients' handshakes are not the cause**, which was the first guess. The benchmark connects all clients before its warm-up, and a longer one did not help. The loops and the WAL's threads also had the same cores with and without TLS.
- **The poll of the credentials [caused page faults](../bugs/network/credential-poll-page-faults.md).** The fix cut them from 7,700 to 26,300 per loop to at most 7,400, as without TLS. Its gain in the p99 is within the spread.
- **Up to 20 certificate handshakes complete in the window**, probably since nodes connect to each other as clients only on demand. Each takes about 4 ms of a thread, which on six cores may share a loop's core.
  That filled the longest iteration of a trace, 8 ms, and so explains some of the long intervals. It is not fixed. It should occur once per pair of nodes, and so matter less in a full run.
- **The 6% understate the cost.** Without TLS, the loops are already 84% busy at 138,000/s, and further work mostly lengthens their iterations. A profile at 110,000/s on a busy machine had 14% more samples in the loops with TLS, of which half were in libcrypto, which expands a key for each datagram.
  In a trace, which itself raised the p99 to 2.5 and 4.1 ms, iterations above 0.7 ms took 20% of the loops' time, against 7% without TLS. That run without TLS had stolen time.
- TLS at 138,000/s is slower than no TLS at 165,000/s, which 14% do not explain. A profile on an idle machine, of the generator too, is the next step.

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
