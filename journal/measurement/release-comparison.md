# Version 0.3.0 against 0.2.0 on one machine

These are all runs of the comparison in [performance-0.3](performance-0.3.md), which has the commands. Latencies are p50 / p99 in ms, and CPU is in µs per operation.
Rows are in the order of the runs. Version 0.2.0 is `bd0ad7b`. No run reported a wrong answer.

## Is the new version slower?

Single runs on different hosts had suggested it. These alternated on one 32-vCPU VM.

| Run | Commit | CPU; the loops' | Causal | Strong | Failed | Disk bytes per operation | Stolen cores |
|---|---|---|---|---|---|---|---|
| 400,000/s, 8 cores, 25 s | `bd0ad7b` | 16.1; 12.1 | 1.6 / timeout | 40 / timeout | 682,908 | 1,838 | 1.14 |
| | `c71c11a` | 14.9; 11.0 | 0.88 / 172 | 9.3 / 303 | 47,189 | 1,940 | 1.34 |
| | `bd0ad7b` | 15.9; 12.2 | 0.67 / 4.9 | 4.8 / 31 | 0 | 1,661 | 0.25 |
| | `c71c11a` | 15.6; 12.0 | 0.44 / 21 | 3.9 / 705 | 0 | 1,965 | 0.12 |
| | `bd0ad7b` | 15.8; 12.2 | 0.63 / 3.4 | 5.0 / 24 | 0 | 1,655 | 0.24 |
| | `c71c11a` | 15.9; 12.0 | 0.41 / 4.9 | 3.3 / 174 | 0 | 2,077 | 0.09 |
| Dense, 8 s | `bd0ad7b` | 47.0; 42.3 | 0.60 / 28 | 5.2 / 65 | 0 | 1,649 | 1.90 |
| | `c71c11a` | 48.2; 43.2 | 0.50 / 8.3 | 3.8 / 20 | 0 | 1,584 | 2.11 |
| | `bd0ad7b` | 49.7; 43.8 | 0.42 / 5.4 | 3.0 / 17 | 0 | 1,738 | 0.55 |
| | `c71c11a` | 48.4; 43.3 | 0.38 / 13 | 3.0 / 25 | 0 | 1,581 | 1.50 |
| | `bd0ad7b` | 48.9; 42.5 | 0.36 / 2.9 | 2.5 / 12 | 0 | 1,737 | 0.56 |
| | `c71c11a` | 49.8; 43.9 | 0.17 / 0.98 | 1.5 / 3.7 | 0 | 1,808 | 0.11 |
| Small, 8 s | `bd0ad7b` | 181; 128 | 0.23 / 1.5 | 1.3 / 4.4 | 0 | 5,926 | 0.29 |
| | `c71c11a` | 143; 108 | 0.18 / 2.6 | 1.1 / 4.2 | 0 | 6,466 | 0.35 |
| | `bd0ad7b` | 174; 122 | 0.15 / 0.51 | 1.1 / 3.2 | 0 | 5,835 | 0.03 |
| | `c71c11a` | 136; 103 | 0.16 / 0.71 | 0.90 / 2.6 | 0 | 4,781 | 0.09 |
| | `bd0ad7b` | 168; 119 | 0.19 / 0.66 | 1.1 / 3.2 | 0 | 6,064 | 0.03 |
| | `c71c11a` | 131; 99 | 0.12 / 0.42 | 0.78 / 1.8 | 0 | 6,000 | 0.00 |

At 400,000/s, five busy loops have 12.5 µs per operation, so equal CPU time says little about capacity. The medians are better, and the tail of the two quieter pairs is worse,
in episodes of about a second. In those pairs, a new node had not finished a checkpoint, and the nodes held 13.2 to 13.7 GB against 9.6 to 9.7.
On tmpfs and another host, one run of `33afacb` for 20 s had 0.33 / 1.1 and 1.3 / 5.0, which points to the disk.

The guess for the extra disk bytes was the [zero fill of WAL segments](../storage/disk-stalls.md#the-fill-beside-slow-commits). The runs below, on six cores of an 8-core VM at 100,000/s for 20 s,
do not confirm it: both versions fill about as many bytes as they log. No CPU profile was taken.

| Commit | CPU | Causal | Strong | MB of WAL; fill; store | Stolen cores |
|---|---|---|---|---|---|
| `33afacb` | 27.5 | 0.66 / 12 | 4.5 / 26 | 1,672; 1,677; 485 | 2.07 |
| `bd0ad7b` | 29.1 | 0.46 / 5.8 | 4.5 / 24 | 1,619; 1,543; 1,103 | 1.73 |
| `33afacb` | 30.1 | 0.34 / 5.8 | 2.3 / 14 | 1,735; 1,677; 772 | 1.15 |
| `bd0ad7b` | 31.8 | 0.27 / 1.6 | 1.6 / 6.4 | 1,770; 1,677; 1,153 | 0.19 |
| `33afacb` | 32.0 | 0.27 / 2.2 | 1.4 / 5.6 | 1,877; 1,845; 772 | 0.25 |
| `bd0ad7b` | 31.1 | 0.27 / 2.3 | 1.5 / 10 | 1,808; 1,778; 809 | 0.24 |

`701bbb9` did not start on that VM, which lacked libprometheus-cpp. `80f7bee` was not run.

## The reference run, and tmpfs

On a second 32-vCPU VM. In the runs of 180 s, every node finished at least ten checkpoints.

| Run | Commit | CPU; the loops' | Causal | Strong | Failed | Generator delay p99, ms | Stolen cores |
|---|---|---|---|---|---|---|---|
| 200,000/s, 8 cores, 180 s | `bd0ad7b` | 24.0; 18.8 | 0.30 / 0.74 | 1.7 / 6.1 | 0 | 0.11 | 0.00 |
| | `33afacb` | 22.8; 18.0 | 0.27 / 0.58 | 1.5 / 4.4 | 0 | 0.09 | 0.00 |
| | `bd0ad7b` | 25.0; 19.8 | 0.34 / 1.6 | 2.0 / 12.2 | 0 | 0.19 | 0.00 |
| | `33afacb` | 23.4; 18.6 | 0.28 / 0.70 | 1.6 / 11.0 | 0 | 0.11 | 0.00 |
| | `bd0ad7b` | 24.9; 19.6 | 0.31 / 0.73 | 1.8 / 7.7 | 0 | 0.11 | 0.00 |
| | `33afacb` | 23.0; 18.1 | 0.27 / 0.54 | 1.5 / 4.0 | 0 | 0.08 | 0.00 |
| 900,000/s, 16 cores, 12 nodes, tmpfs, 20 s | `bd0ad7b` | 18.3; 10.9 | 5.2 / timeout | 24 / timeout | 517,806 | 17 | 0.03 |
| | `33afacb` | 16.8; 12.6 | 1.2 / 47 | 3.4 / 49 | 0 | 41 | 0.08 |
| | `bd0ad7b` | 16.1; 13.0 | 1.6 / 19 | 5.2 / 25 | 0 | 12 | 0.06 |
| | `33afacb` | 16.1; 12.6 | 0.96 / 7.6 | 3.3 / 21 | 0 | 0.97 | 0.82 |
| | `bd0ad7b` | 15.8; 13.1 | 1.2 / 5.2 | 3.7 / 14 | 0 | 0.48 | 0.05 |
| | `33afacb` | 16.3; 13.1 | 0.74 / 2.6 | 2.5 / 13 | 0 | 0.37 | 0.03 |

The second pair at 200,000/s had a sync p99 of 4.1 ms, and the others 1.5 to 1.9 ms. No lower rate was run. Both versions can complete 900,000/s on tmpfs,
so their highest rates remain unknown. The new version's 8 GB of additional disk space were not traced.

## Peers

Searches on that VM with `33afacb`, minutes apart. Each step gives thousands of operations/s, and the causal and strong p99. No operation failed.

| Search | Steps |
|---|---|
| TandemKV, multiplexed | 100: 0.62, 2.3; 200: 0.42, 3.3; 400: 0.58, 3.4; 800: 4.6, 15; 566: 1.2, 7.9; 476: 0.81, 5.3 |
| Asynchronous Valkey, multiplexed | 100: 0.70, 0.58; 200: 1.1, 1.1; 142: 1.7, 1.7; 119: 1.3, 1.1 |
| Durable Valkey, multiplexed | 25: 5.4, 23; 12.5: 4.5, 19; 6.3: 3.1, 14; 3.1: 2.5, 14 |
| TandemKV, 2,000 clients | 100: 4.0, 6.1; 50: 9.5, 12; 25: 147, 150; 12.5: 0.38, 1.8; 17.7: 5.6, 7.3; 14.9: 0.87, 3.3 |
| Valkey, 2,000 clients | `tandemkv-peer-bench` failed with "Too many open files" |

With 2,000 clients, 25,000/s was worse than 100,000/s. The generator's default of one thread per 25,000 actions/s probably set that search's result, and not the servers.

## After the checkpoints stopped stalling

`9105a19`, without a few unrelated commits before it, on a third 32-vCPU VM. Only the tmpfs run lost time to the host (0.12 cores).

| Run | Commit | CPU; the loops'; the batch thread's | Causal | Strong | Failed | GB on disk |
|---|---|---|---|---|---|---|
| 400,000/s, 8 cores, 25 s | `bd0ad7b` | 15.4; 11.7; 2.1 | 0.40 / 1.8 | 2.7 / 12 | 0 | 20.4 |
| | `9105a19` | 14.5; 11.0; 2.7 | 0.35 / 1.6 | 3.3 / 30 | 0 | 24.5 |
| | `bd0ad7b` | 14.9; 11.6; 2.0 | 0.39 / 2.0 | 2.9 / 35 | 0 | 20.2 |
| | `9105a19` | 15.4; 11.5; 2.8 | 0.38 / 1.6 | 2.8 / 35 | 0 | 23.8 |
| 900,000/s, 16 cores, 10 nodes, tmpfs, 20 s | `9105a19` | 17.7; 11.2; 1.1 | 1.2 / timeout | 21 / timeout | 199,050 | |

In the last run the ten loops were saturated, and so were the six other cores: 2.7 µs per operation copied the WAL to tmpfs, and 1.9 µs pre-faulted the growing heap.

| Search, with 12 generator threads | Steps |
|---|---|
| TandemKV, multiplexed | 100: 0.39, 3.7; 200: 0.64, 3.9; 400: 1.1, 5.8; 283: 0.78, 4.1; 337: 0.86, 4.4 |
| Asynchronous Valkey, multiplexed | 100: 0.52; 200: 0.51; 400: 0.66; 800: 1.3; 566: 1.06; 476: 0.82 |
| TandemKV, 2,000 clients | 100: 0.70, 2.7; 200: 13, 24; 141: 2.8, 7.7; 119: 0.82, 3.4 |
| Asynchronous Valkey, 2,000 clients | 100: 0.82; 200: 2.2; 141: 1.2; 119: 0.99 |

**The earlier factor of four over Valkey did not repeat.** That search had one generator thread per 100,000 operations/s, which probably limited Valkey. Its clients also had two connections per shard, and now have one.

The output of a reference run of 180 s was lost to a fault in the control's script, and `701bbb9` refused the `cache_bytes` that it was given. Neither was repeated.

## Faults and overload

| Case | `33afacb` | `bd0ad7b` |
|---|---|---|
| Node failure, 32 vCPUs: others' causal p99 before, in the failover, while down, in the rebuild, afterwards | 0.92, 1.00, 1.09, 0.97, 0.96; 1.07, 1.01, 0.89, 1.28, 1.87; 0.81, 0.71, 0.72, 0.81, 0.69 | Not run |
| Its outage in ms, and lost causal writes | 79, 43; 61, 25; 47, 32 | |
| Overload, 32 vCPUs: capacity, share completed at 2x, causal p99, seconds to recover from 3x | 371,000, 73%, 328, 1.5 | Not run |
| The same on 8 vCPUs, as are the rows below | 285,000, 96%, 348, 2.1; 281,000, 100%, 266, 3.5; 259,000, 95%, 274, 7.5 | The script failed: that generator lacks `causal_completed_p99_us` |
| Leader crash: outage in ms | 50; 65; 81 | 78; 91; 76 |
| Lag: others' causal p99 before, during, in the recovery, afterwards | 4.3, 4.9, 14, 4.2; 19, 37, 61, 71; 131, 160, 115, 283 | 46, 10, 19, 9.1; 4.9, 6.6, 15, 13; 4.0, 18, 9.5, 4.4 |
| Its node growth in MiB, and seconds to recover | 115, 0.2; 96, never; 128, 0.3 | 96, 0.3; 96, 0.9; 162, 2.5 |
| Hot auction: others' causal p99 before and during | 0.38, 1.6; 1.3, 3.8; 24, 28 | 1.3, 3.5; 11, 18; 0.86, 0.89 |

The 8-vCPU VM's latencies vary too much to rank the versions. The capacity comes from runs of 3 s, which may overstate what the nodes sustain beside checkpoints.

## Four versions, and the client interfaces

`4be3bf6` on a 32-vCPU VM that lost no time to its host. 400,000 operations/s on 8 cores for 10 s, with 500,000 sessions; the versions alternated.

| Commit | CPU | Causal | Strong | Failed |
|---|---|---|---|---|
| `4be3bf6` | 15.4; 13.7; 13.7 | 0.35 / 1.0; 0.44 / 1.2; 0.41 / 1.4 | 2.1 / 8.4; 2.6 / 9.2; 2.6 / 9.7 | 0 |
| `bd0ad7b` | 13.6; 13.8; 13.3 | 0.44 / 1.6; 0.59 / 1.8; 0.40 / 1.3 | 2.9 / 9.0; 3.7 / 11.4; 2.9 / 10.0 | 0 |
| `701bbb9` | 14.5; 14.1; 13.9 | 0.54 / timeout; 0.57 / 2.6; 0.48 / 14 | 3.3 / timeout; 3.1 / 12; 3.1 / 29 | 135,403; 0; 0 |
| `80f7bee` | 13.3; 13.2; 13.2 | 31 / 1,540; 12 / 89; 13 / 950 | 128 / timeout; 50 / 524; 52 / 1,982 | 19,416; 0; 4,233 |

The first run was also the VM's first. The same VM ran the client interfaces against `701bbb9`, the trades, and the single runs of 50 s at 300,000 and 400,000 operations/s of performance.md.

## The search for a rate that holds

`45d3d59`, on another such VM. The plan was three runs of 180 s at 200,000 operations/s, and 150,000 after a miss. Both rates missed once, so neither got its third run.

The run with a strong p99 of 549 ms stalled at 11, 21 and 31 s. Its sync p99 was 5.1 ms against 1.4, with the same bytes. The run with 5.5 ms had 23% of its intervals above the limit, against 7% in the next.
A lower rate barely helps: the typical interval has 2.8 ms at 150,000/s and 3.1 to 3.6 at 200,000/s. On tmpfs, 300,000/s held both limits in two runs of three, and on the disk its typical interval has 5.6 ms.
