# The measurements of version 0.3

This was the performance page of that version.

Unless stated, runs have five replicas, fsync, checked answers and open-loop load ([method](../../docs/benchmark.md)), on a 32-vCPU AMD EPYC VM with one virtual disk.
A range covers three runs, and any other figure is one run. A failed operation counts as a timeout of 2 s.

## Builds

**Every figure on this page predates release 0.3.0.** Since then, a transaction delays all writes to its records, and a sole replica syncs twice per commit.

A *development build* lies between release 0.2.0 (`bd0ad7b`) and commit `7050c8d`, which recorded its figures. That commit combines those builds, so the repository lacks their own commits.
The [journal](release-comparison.md) names the runs by them:

| Figures | Development build |
|---|---|
| The main job, the dense and the small shape, and 300,000/s on tmpfs | `45d3d59` |
| Against earlier versions, 300,000 and 400,000/s on the disk, and the latency of trades | `4be3bf6` |
| A node's failure and a leader's crash | `33afacb` |
| All others | Not recorded |

## Targets

The limits are a causal p99 of 1 ms, a strong p99 of 5 ms and no failed operation. The worst of three runs counts. **No measured rate of the reference run keeps the limits in every run.**

| Target | Result | |
|---|---|---|
| 400,000 operations/s on 8 cores within the limits | [150,000 and 200,000 each hold them in one run of two](#the-main-job); 400,000 in none | **Missed** |
| 900,000 on 16 cores and tmpfs within the limits | [Both p99s are too high](#higher-rates-and-other-shapes) | **Missed** |
| 0.5 of 0.2.0's loop CPU per operation, at fixed iterations | 0.85 to 0.87, on an 8-core VM ([method](../network/lean-leader.md#method)) | **Missed** |
| 0.65 of its CPU in all threads | [0.99 to 1.13](#against-earlier-versions) at 400,000 operations/s | **Missed** |
| 0.5 of its CPU in the dense and the small shape, within the limits | [1.00 to 1.12, and 0.68 to 0.70](#higher-rates-and-other-shapes), both within the limits | **Missed** |
| A trade's p50 within 1.25 times a purchase's | [Equal](#trades-and-hot-items) | Met |
| A hot item with idempotency keys: half the rate without | [0.64 to 0.76, but 0.16 if a purchase writes only the shop](#trades-and-hot-items) | Partly **missed** |
| Five times the writes into a replica of 7.5 GB, with a tenth of the files | [The store meets one of the two at each memory size; a node did not show the rate](#the-store) | **Missed** |
| At twice the capacity, 90% of it completes with a p99 under 100 ms | [A p99 of 139 ms; the share was not measured](#failures-and-special-loads) | **Missed** |
| No client interface slower than in 0.1.0 | [0.85 to 5.0 times its rate](#against-earlier-versions) | **Missed** for large values |

## The main job

The reference run is `peak.toml` with 2 million sessions and 400 shards on five nodes, for 180 s directly after its bulk load, and with a full audit. All threads of all nodes
share 8 cores, and the generator has the others. Settings are the defaults, apart from 80 GiB of `memory_bytes` in total.

```sh
bench/scripts/reference_run.py --server-cores 8 --rate 200000 --control-seconds 5
```

No operation failed, every audit passed, each node finished at least 11 checkpoints, and the host stole no CPU time. Each rate has two runs, since one had already missed.

| Operations/s | 150,000 | 200,000 |
|---|---|---|
| Causal p50, ms | 0.26; 0.27 | 0.28; 0.29 |
| Causal p99, ms | 0.51; 0.57 | 0.58; 0.93 |
| Strong p50, ms | 1.3; 1.5 | 1.5; 1.6 |
| Strong p99, ms | **5.5**; 3.8 | 4.4; **549** |
| WAL sync p99, ms | 1.7; 1.4 | 1.4; 5.1 |
| Server CPU per operation, µs | 26.9; 28.1 | 23.5; 23.1 |
| Disk bytes per operation | 1,580; 1,600 | 1,530; 1,490 |
| Disk space at the end, GB | 26 | 31 |

- The typical strong p99 of 100 ms is 2.8 to 3.6 ms. Episodes decide the p99 of a run: the worst one stalled for up to 1.8 s, three times. These runs had no control, so they do not show that the disk causes that.
- Strong latency includes transactions. A contended one needs several syncs in sequence.
- Hosts differ by up to 2x, so compare only runs that alternate on one machine.
- Players have about 1 KB at the start. The largest data sets are in [scale.md](../../docs/scale.md); no test came near 3 TB.

## Against earlier versions

Three alternating runs of 10 s with 500,000 sessions and 400 shards, at 400,000 operations/s on 8 cores. Each version has its own generator, and the worst run counts.

| Version | Server CPU, µs/operation | Causal p50; p99, ms | Strong p50; p99, ms | Failed |
|---|---|---|---|---|
| The baseline (`80f7bee`) | 13.3 | 31; 1,540 | 128; timeout | 19,416 |
| 0.1.0 (`701bbb9`) | 14.5 | 0.57; timeout | 3.3; timeout | 135,403 |
| 0.2.0 | 13.8 | 0.59; 1.8 | 3.7; 11.4 | 0 |
| Development | 15.4 | 0.44; 1.4 | 2.6; 9.7 | 0 |

Five busy loops alone take 12.5 µs per operation at this rate, so the CPU time says little about capacity.

The [client interfaces](../../docs/client-api.md) have these multiples of 0.1.0's rates, as medians of three alternating runs. In bold, every run was slower than every run of 0.1.0.

| Value bytes | Sessions | C++ polled | C++ | C | Python |
|---|---|---|---|---|---|
| 100 | 1 | 5.0 | 1.6 | 1.3 | 0.94 |
| 100 | 1,000 | 0.95 | 1.1 | 0.93 | 1.0 |
| 65,536 | 1 | 1.5 | **0.95** | **0.91** | 1.0 |
| 65,536 | 16 | 0.97 | **0.86** | 0.96 | 0.89 |
| 1,048,576 | 1 | **0.88** | 0.93 | **0.85** | 1.0 |

## Higher rates and other shapes

These runs are too short for a steady state of checkpoints. The dense and small shapes have 2,000 clients and 10 server cores, and stand for five of 50 and of 400 machines. Their versions alternated.

```sh
bench/scripts/reference_run.py --shape dense --duration 10
bench/scripts/reference_run.py --shape small --duration 10
bench/scripts/reference_run.py --server-cores 8 --rate 400000 --duration 50
bench/scripts/reference_run.py --server-cores 8 --rate 300000 --duration 25 --temporary-directory /dev/shm
bench/scripts/reference_run.py --server-cores 16 --nodes 12 --threads 14 --duration 12 --temporary-directory /dev/shm
```

| Run | Version | Server CPU, µs/operation | Causal p99, ms | Strong p99, ms |
|---|---|---|---|---|
| Dense, 90,000/s | 0.2.0 | 49 to 52 | 0.97 to 2.0 | 5.0 to 7.7 |
| | Development | 51 to 54 | 0.90 to 1.00 | 3.4 to 3.5 |
| Small, 11,250/s | 0.2.0 | 155 to 172 | 0.44 to 0.62 | 2.4 to 2.7 |
| | Development | 108 to 116 | 0.51 to 0.70 | 1.5 to 1.7 |
| 300,000/s on 8 cores | Development | 19.2 | 1.2 | 19 |
| 400,000/s on 8 cores | Development | 15.6 | 2.4 | 62 |
| 300,000/s on 8 cores, **tmpfs** | Development | 19.2 to 21.7 | 2.1; 0.80; 0.75 | 6.3; 3.2; 2.9 |
| 900,000/s on 16 cores, **tmpfs** | Development | 16.8 to 17.2 | 397; 5.9; 6.3 | 631; 22; 22 |

Operations failed in the first run at 900,000/s. In both tmpfs rows, the worst run is the first, in which the VM touched that memory for the first time.

At 400,000 operations/s, the five event loops are 96% busy, and the nodes write 600 MB/s. **The one disk does not sustain that**: the WAL's sync p99 was 15 ms, and plain writers with
such a run's bytes and syncs had 132 ms on another host ([journal](../storage/disk-stalls.md#the-pause-that-stalled-the-checkpoints)).

Plain echo servers with the clients' packets (`bench/scripts/echo_control.py`) take 24 to 25 µs per operation
of the dense shape, which is about its target, and 37 to 42 µs in the small one ([journal](../network/small-nodes.md)).

## Trades and hot items

Through `tandemkv-relay` with a round trip of 2 ms, at 10,000 operations/s on five nodes with 16 shards, a trade has a p50 of 3.4 to 3.5 ms, and a purchase 3.5 ms ([journal](../protocol/parallel-commit.md)).

`hot_item.py --threads=3` finds the highest rate of 20,000 buyers of one record, with no failure and a p99 within 250 ms:

| A purchase writes | Without idempotency keys | With untagged keys |
|---|---|---|
| The shop and the buyer | 99,000 to 108,000/s | 69,000 to 75,000/s |
| Only the shop | 669,000/s | 104,000/s |

After a pause of all nodes for 5 s, under 0.5% of the next 5 s of purchases failed, and none later. With 2,000 clients, that VM is near its limit at 10,000 purchases/s,
and 1,854 of 50,000 purchases with keys failed. None failed without keys.

## The store

`tandemkv-store-bench` overwrites one replica on an 8-core VM, whose rates varied by 2x. The [journal](../storage/sorted-runs.md) has the builds, and the costs in reads and space.

| Load, memory | 0.2.0: MB/s; files | Development build: MB/s; files |
|---|---|---|
| Accounts, 4 GiB | 62 to 85; 25,660 | 104 to 195 (four runs); 912 |
| 11 million players, 512 MiB | 11; 5,139 | 93; 1,324 |

A whole node completed 99 and 102 of 102 MB/s offered with 4 GiB, and 42 and 45 of 45 MB/s with 512 MiB. Version 0.2.0 completed 91 and 35.
The journal also has checkpoints [on a throttled disk](../storage/even-checkpoints.md) and [beside an import](../storage/checkpoint-backpressure.md).

## Failures and special loads

`measure_all.py --output-directory results --sections node_failure overload leader_crash lag` and `hot_auction.py --nodes 3 --pin-cores` measure these.
The 8-core VM shared a busy host, and the others' p99 before a fault varied by a factor of 30 or more between its runs.

| Case | vCPUs | Result |
|---|---|---|
| One of ten nodes dies and returns, at 300,000 operations/s | 32 | An outage of 47 to 79 ms. Others' causal p99 grows at most 1.1x in the failover, and 1.7x in the 9 s after the return |
| About twice the capacity for 30 s, on two server cores | 8 | 285,000 of 635,000 operations/s complete, with a causal p99 of 139 ms. All others are refused; none times out |
| The same cores with 2,000 clients, for 15 s | 8 | 131,000 of 189,000 complete, and the p99 is the timeout. The generator was overloaded too |
| A leader crashes with a backlog | 8 | An outage of 50 to 81 ms. About 10,900 uncommitted causal writes are lost and reported |
| Replication lags by 166,000 entries | 8 | Others' causal p99 grows 1.7x, and 5.8x afterwards. The node grows by 96 MiB |
| The hot auction, with 100,000 bids/s | 8 | Others' causal p99 changes by 0.85 to 4.1x |

`extreme_requests.py` runs extreme but valid requests to their end beside players. On VMs of 6 or 8 cores, these runs had no election and no failed operation of a player.
The limit of 2x for their causal p99 is **missed**; the last two rows had noisy hosts. The [journal](../network/availability-faults.md#extreme-requests) has the other two cases, and a remaining cause of refusals on a small node that lacks CPU time.

| Players | Cases | `memory_bytes` | A node's peak, MiB | Causal p99 alone; beside the worst case, ms |
|---|---|---|---|---|
| 30,000 operations/s, three nodes | 11 | 512 MiB | 430 | 0.42; 3.8 |
| The same | 11 | 4 GiB | 905 | 49; 33 |
| 11,250 operations/s from 2,000 clients, five nodes | All 13 | 4 GiB | 1,189 | 7.7; 10 |

Memory under many large requests, slow links, lost majorities and power loss are reported only for [version 0.2.0](performance-0.2.md#failures-and-special-loads),
and the fast path's gain and the other workloads for [version 0.1.0](performance-0.1.md#other-shapes).
