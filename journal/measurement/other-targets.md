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

The old setup would have shown gains of 4.8 and 3.4 times. The pinned one is now the only one. It could starve the replicas, which that series did not check, so a run now also needs a replica lag of at most 250 ms.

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
