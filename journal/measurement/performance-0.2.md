# The measurements of version 0.2.0

This was the performance page of that version. "Current" means its code.

All runs have five replicas, fsync, checked answers and open-loop load ([method](../../docs/benchmark.md)). A range covers three runs, and any
other figure is one run. A failed operation counts as a timeout of 2 s.

## Targets

The limits are a causal p99 of 1 ms, a strong p99 of 5 ms and no failed operation. **No measured rate of the main job keeps all three in every run.**

| Target | Result | |
|---|---|---|
| 900,000 operations/s on 12 cores within the limits | 600,000 complete, and a third fail | **Missed** |
| 450,000 operations/s on 8 cores within the limits | p99 43 ms and 1 s; 0.02% fail | **Missed** |
| 900 disk bytes per operation | 1,390 at 450,000 operations/s | **Missed** |
| 25 µs of server CPU per operation at 100,000 operations/s | 40 µs | **Missed** |
| 220,000 operations per core-second, saturated with batching clients | Not measured. Overloaded with default clients: 84,000 to 93,000 | **Not shown** |
| No more server CPU than durable Valkey at equal rates | About three quarters of it | Met |
| Twice the best Valkey's rate within the limits | Less than the asynchronous Valkey's | **Missed** |
| A node dies at 900,000 operations/s: others' p99 within 2x | Not measured, since that rate fails without a fault | **Not shown** |

## The main job

The reference run is `peak.toml` with 2 million sessions and 400 shards, directly after its bulk load, and with a full audit. All threads of all nodes
share the stated cores, and the generator has the others. Settings are the defaults, apart from 80 GiB of `memory_bytes` in total.

```sh
bench/scripts/reference_run.py --server-cores 8 --rate 250000 --control-seconds 10
bench/scripts/reference_run.py --server-cores 12 --nodes 8 --rate 900000
```

These are of commit `d95ad1e`, on a 32-vCPU AMD EPYC VM with 125 GiB and one virtual disk. Every audit passed.

| Offered/s | 100,000 | 250,000 | 450,000 | 900,000 |
|---|---|---|---|---|
| Cores, nodes | 8, 5 | 8, 5 | 8, 5 | 12, 8 |
| Runs, seconds | 1, 50 | 3, 180 | 1, 180 | 1, 180 |
| Completed/s | 100,000 | 250,000 | 449,900 | 600,000 |
| Failed | 0 | 0 | 17,961 | 53 million |
| Causal p50, ms | 0.28 | 0.33 to 0.41 | 0.42 | 68 |
| Causal p99, ms | 0.57 | 0.87 to 1.3 | 43 | Timeout |
| Strong p50, ms | 1.5 | 1.9 to 2.2 | 3.7 | Timeout |
| Strong p99, ms | 5.8 | 6.5 to 47 | 1,016 | Timeout |
| Strong writes on the fast path | 80% | 78 to 79% | 65% | 10% |
| Server CPU per operation, µs | 40 | 20 to 22 | 12.9 | 14.6 |
| Disk bytes per operation | 2,210 | 1,520 to 1,540 | 1,390 | 1,160 |
| WAL sync p99, ms | 1.7 | 1.8 to 3.8 | 10 | 426 |
| Sync p99 of plain writers, ms | | 1.3 (one run) | 1.1 | |
| Stolen cores | 0.01 | 0.00 | 0.00 | 0.10 |

- Strong latency includes transactions, which need up to three syncs in sequence.
- The plain writers issue a run's bytes and syncs evenly for 10 s, over existing blocks. They do not miss, so they do not show that the disk is the cause.
- Only measure on a host that steals no CPU time. With two stolen cores, 300,000 operations/s overloaded the cluster.
- Players have about 1 KB at the start. The largest data sets are in [scale-runs](scale-runs.md#data-beyond-memory); no test came near 3 TB.

The [journal](../network/tail-latency.md) has every run and the known causes of the misses.

## Against version 0.1.0

Commits `701bbb9` and `180397d` ran alternately on the same kind of VM, each with its own generator, with `--duration 20`. Such a short run includes
the checkpoints of the bulk load, and understates a sustained overload.

| Offered/s, cores | | 0.1.0 | Current |
|---|---|---|---|
| 100,000, 8 | Server CPU per operation, µs | 51 | 41 to 43 |
| | Causal p50, ms | 0.15 to 0.17 | 0.25 to 0.26 |
| | Causal p99, ms | 1.6 to 2.8 | 0.50 to 0.52 |
| | Strong p99, ms | 4.9 to 7.2 | 5.2 to 7.1 |
| 450,000, 8 | Failed | 39,000 to 128,000 | 0 |
| | Causal p99, ms | 186 to timeout | 2.0 to 3.6 |
| | Strong p99, ms | 680 to timeout | 18 to 83 |
| | Operations per server core-second | 66,000 to 68,000 | 71,000 to 76,000 |
| 900,000, 12 | Completed/s | 774,000 to 835,000 | 743,000 to 888,000 |
| | Operations per server core-second | 82,000 to 86,000 | 84,000 to 93,000 |

Pacing causes the higher median at a low rate. At 900,000 operations/s the ranges overlap, so no gain is established.

## Peers

`single_record.toml` (128 B values, 60% writes, 5% strong) at commit `ace5a86`, against Valkey 9.1 with five primaries of four replicas each. The servers share six cores
of an 8-core VM. Runs alternate, last 6 s, and use [`compare_peers.py --rates`](../../docs/benchmark.md#comparison-with-valkey-and-etcd). Fan-in is 1,900 clients without pipelining.

| Clients | Operations/s | System | Server CPU, µs/operation | Causal p99, ms | Strong p99, ms | Runs within the limits |
|---|---|---|---|---|---|---|
| Multiplexed | 20,000 | TandemKV | 115 to 138 | 0.7 to 0.9 | 2.7 to 3.2 | 3 |
| | | Valkey, durable | 162 to 177 | 5.2 to 10 | 21 to 27 | 0 |
| | | Valkey, asynchronous | 147 to 154 | 0.6 | 0.6 | 3 |
| Multiplexed | 100,000 | TandemKV | 30 to 31 | 1.2 to 48 | 2.7 to 49 | 0 |
| | | Valkey, durable | 39 to 41 | 186 to 1,786 | 213 to 1,835 | 0 |
| | | Valkey, asynchronous | 51 to 53 | 0.8 to 1.6 | 0.8 to 1.4 | 1 |
| Fan-in | 20,000 | TandemKV | 115 to 129 | 2.6 to 238 | 4.4 to 238 | 0 |
| | | Valkey, durable | 148 to 167 | 279 to 582 | 303 to 623 | 0 |
| | | Valkey, asynchronous | 153 to 161 | 0.9 to 1.4 | 0.9 to 1.7 | 1 |

Asynchronous Valkey can lose writes that it has acknowledged as strong. The [journal](peer-comparison.md) has the search for the highest rate.

## Failures and special loads

Replication lag, a leader crash, a dead node, overload, the fast path's gain and the other workload shapes were last timed on
[version 0.1.0](performance-0.1.md). `bench/scripts/measure_all.py --output-directory results` measures them.

`hot_auction.py` and `extreme_requests.py` give these worst results of three runs on an 8-core VM, with `--nodes 3 --pin-cores`.
No run had an election. The [journal](../network/bounded-work.md) has all runs and the causes.

| Beside 100,000 operations/s | Growth of other players' causal p99 | Limit |
|---|---|---|
| The hot auction, from a generator of its own | 1.6x | 1.5x: **missed** in one run |
| The first 8 s of each extreme case, which the node paces | 1.4x | 2x |
| All cases to their end, with `stall_per_mille = 0`; no operation failed | 35x | 2x: **missed** |

**Memory.** `measure_memory.py` and `extreme_requests.py` give the peak resident memory (`VmHWM`) of the largest of five nodes on an
8-core VM, in one run each and without a cgroup. No run had an election. The [journal](../storage/memory-limit.md) has the causes.

| Load | `memory_bytes` | Peak |
|---|---|---|
| 300 clients write 8 MiB at once | 512 MiB | 327 MiB |
| 300 clients read 8 MiB at once | 512 MiB | 445 MiB |
| 300 clients write and read 1 MiB | 512 MiB | 269 MiB |
| 20,000 clients write to 64 keys and close | 512 MiB | 56 MiB |
| 100 gateway connections do not read | 512 MiB | 160 MiB in the gateway |
| `peak.toml` at 100,000 operations/s, and extreme requests without pacing; three nodes | 4 GiB | 1,894 MiB |
| The same for the first ten cases | 512 MiB | 499 MiB, but 3% of the players' operations **failed** |

### Slow links, lost majorities and power loss

These ran on an 8-vCPU VM with one disk, which held the nodes and the generator.

```sh
bench/scripts/measure_limited_links.py --set groups.players.rate=20000 --spin-us 0
bench/scripts/lost_majority.py
bench/scripts/power_loss.py
```

| Case | Target | Result | |
|---|---|---|---|
| A leader has 4 Mbit/s to its followers for 9 s, and 142,000 entries are pending | No failed independent read, no election | None in six runs | Met |
| | Their p99 within 1.5x | At most 1.41x of 4 to 9 ms, which the shared cores set | Met |
| | The leader grows by less than 128 MiB | 32 MiB in three runs | Met |
| | Normal latency within 2 s | At most 0.4 s in five runs, and 3.4 s in one | **Missed** in one run of six |
| Half of the shards have no majority | Their sessions still read other shards promptly | p50 79 µs, no failure | Met |
| Power loss at 100,000 operations/s, with two nodes a minute behind | No snapshot | None in three runs | Met |
| | Every shard serves within 3 s | 2.1 to 2.6 s in three runs | Met |
