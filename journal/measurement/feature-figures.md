# Figures of single features, up to the first build of 0.4.0

The pages of the manual carried these figures until it was shortened. Each is of the build that its text names, and otherwise of the development of 0.4.0 before `a6db2276`.
A "development build" is one of 0.3.0 that the repository lacks. [performance.md](../../docs/performance.md) has the present figures.

## Archive

`bench/scripts/time_archive.py STAGE --rate 100000 --sessions 200000` on a VM with 32 AMD EPYC cores: 40 shards serve `peak_recipes.toml`. Each timed process has one core, and the archive is on tmpfs.

| `cost --duration 20`, 5 nodes, three pairs of runs | Alone | With one archiver |
|---|---|---|
| Operations per second of the nodes' CPU time | 28,017; 27,946; 27,875 | 27,129; 27,109; 26,549 |
| Causal p99 | 1.02, 0.93, 0.97 ms | 0.98, 1.18, 0.94 ms |
| Strong p99 | 2.94, 2.72, 2.72 ms | 2.78, 3.33, 2.85 ms |
| Recovery point, at worst | | 2.2, 2.1, 2.3 s |

The archiver used 15% of a core. No base ran meanwhile; a backup shows what one costs.

| `throughput --nodes 20 --duration 25`, nodes on tmpfs, one run | One process | Four |
|---|---|---|
| Archive a backlog of 561 MB of log | 4.7 s | 1.5 s |
| Take bases of 168 MB, up to the first cut | 6.9 s | 3.4 s |
| Restore from that log | 9.0 s | 3.1 s |
| Restore from those bases | 4.1 s | 2.0 s |

Each part scans the whole WAL of the nodes that lead its shards. So on a few nodes, more parts cost the nodes more and catch up more slowly: use one part for each 100 MB/s of log.

At those rates of one process, 3 TB of bases restore in 20 hours, and each TB of log adds 2.4 hours. With 16 parts, a target that keeps up, and 5 TB of log, that is 2 to 4 hours. Taking the bases costs 10 CPU hours a day. Nothing that large has been run.

[The journal](../operations/continuous-backup.md) has the design and the format of the objects.

## Standby

`bench/scripts/time_archive.py standby --rate 100000 --sessions 200000 --duration 30` on a VM with 32 AMD EPYC cores, with two clusters of 5 nodes and 40 shards on tmpfs. A relay put a round trip of 80 ms, but no limit of bandwidth, between the archiver and MinIO.
In two runs the standby trailed by 1.2 s in the median, and by 3.6 and 3.5 s at worst. After a kill of the whole primary, it served 0.4 and 0.2 s after the start of `standby promote`, and passed the audit.

The rules and the [journal](../operations/standby.md) have the design.

## Backup

`bench/scripts/time_backup.py --cluster-set settings.memory_bytes=2GiB` on an 8-core VM with one disk: 3 nodes with 8 shards hold 100,000 accounts (3.1 GB), and
serve `deployment.toml` at 18,000 operations/s. The commands have two of the cores, and the backup (1.78 GB) is on tmpfs. No request failed.
The VM's host was busy, so each row has the CPU time that it stole. The first round follows the bulk load. The figures are of a development build that predates the costs of 0.3.0 and later.

| Round | Backup | Causal p99, alone and beside it | Strong p99 | Login p99 | Stolen time |
|---|---|---|---|---|---|
| 1 | 72 s | 2.1, 4.5 ms | 4.3, 13.1 ms | 2.2, 8.6 ms | 5.0, 9.3 s |
| 2 | 29 s | 3.8, 5.0 ms | 6.4, 10.6 ms | 4.0, 4.1 ms | 9.8, 11.2 s |
| 3 | 21 s | 1.6, 1.7 ms | 3.0, 5.1 ms | 1.1, 2.0 ms | 1.8, 0.2 s |

In one run each, a restore into a new cluster took 42 s, and a scan of 100,000 keys 3.7 s. Larger backups, and parts on several machines, have not been timed.

## Subscriptions

`peak_subscribed.toml` is `peak.toml` with 2 million subscriptions to 20,000 Zipf-popular channels in place of its chat polls. Three alternating runs of each on a 32-core VM with one disk, with a development build that predates the costs of 0.3.0 and later:

```sh
bench/scripts/reference_run.py --server-cores 10 --threads 10 --duration 8 --set=warmup_seconds=6 \
  --cluster-set settings.memory_bytes=8GiB --cluster-set settings.poll_duration=0us \
  --rate 270000 --workload bench/workloads/peak_subscribed.toml   # peak.toml: --rate 300000
```

| | Subscribed | Polling |
|---|---|---|
| From a message's scheduled submission to its last subscriber in a client, p99 | 27, 35 and 51 ms | |
| One commit (a flush) in the same runs, p99. The disk determines it | 27, 34 and 50 ms | |
| Event loops | 4.8 to 4.9 cores | 4.8 cores |
| All server threads | 5.6 to 6.9 cores | 5.6 to 5.7 cores |

Ten clients got 237,000 messages/s, for 297 million callbacks/s, and none was missing. A write to a subscribed key is replicated at once, like a flushed one.
**Subscriptions save no server CPU here**: they deliver every message, of which the polls read a twentieth of a percent. Their cost grows with the clients per channel, and thousands of clients have not been timed.

## Leaderboard

`bench/scripts/time_leaderboard.py --nodes 3 --seconds 2` on a 32-core VM: 10 million cached members, and 1,000 sequential requests/s for random ones.
Each figure is the worst p99 of three runs, from the scheduled arrival. Valkey ran on other cores, without a replica or persistence.
The figures are of a development build that predates the costs of 0.3.0 and later.

| | TandemKV | Beside 20,000 operations/s of `peak.toml` | Valkey |
|---|---|---|---|
| Causal update | 0.28 ms | 0.44 ms | 0.25 ms |
| Rank | 0.23 ms | 0.29 ms | 0.24 ms |
| Top 100 | 0.27 ms | 0.31 ms | 0.30 ms |
| Strong update, 100/s | 1.8 ms | | |
| Loading, in the order of the scores | 65 s | | 16 s |
| Peak resident memory of a server | 1,495 MiB | | 767 MiB |

The other players' causal p99 was at most 1.25 times that without those requests. The nodes had `memory_bytes = "20GiB"`.
With 8 GiB, of whose cache the set exceeds a quarter, a [smaller machine](../storage/collections.md#measurements-with-8-gib) did not sustain that rate.

## Client interfaces

Thousands of requests per second, as the median and range of three 1 s runs. Each session alternates a causal write
and a checked read in a closed loop; a single session uses the blocking calls. "C++ polled" is
`use_io_thread = false`. The cluster is one node with its data in tmpfs, on the clients' 8-core VM (AMD EPYC).
Commit `6bbdc26` recorded the figures before release 0.2.0, so they predate the costs of 0.3.0 and later.
A blocking call through
the I/O thread pays for several thread wake-ups, so a game loop should poll.

```sh
cmake --build build --target time_native
PYTHONPATH=clients/python TANDEMKV_LIBRARY=build/lib/libtandemkv.so \
  clients/timing/time_interfaces.py --config 127.0.0.1:7400
```

| Value bytes | Sessions | C++ polled | C++ | C | Python |
|---|---|---|---|---|---|
| 100 | 1 | 56 (37 to 77) | 9.2 (5.1 to 11) | 11 (8.1 to 12) | 6.4 (5.9 to 6.5) |
| 100 | 1,000 | 1,005 (271 to 1,065) | 602 (158 to 988) | 352 (103 to 642) | 41 (31 to 70) |
| 65,536 | 1 | 6.8 (5.6 to 11) | 1.3 (1.2 to 1.5) | 1.1 (1.0 to 1.2) | 1.1 (0.8 to 1.3) |
| 65,536 | 16 | 13 (7.0 to 14) | 13 (11 to 15) | 10 (10 to 11) | 9.1 (9.1 to 12) |
| 1,048,576 | 1 | 0.49 (0.45 to 0.64) | 0.37 (0.34 to 0.51) | 0.41 (0.40 to 0.64) | 0.38 (0.33 to 0.55) |

With TLS:

| Value bytes | Sessions | C++ polled | C++ | C | Python |
|---|---|---|---|---|---|
| 100 | 1 | 24 (15 to 46) | 3.5 (3.2 to 4.3) | 3.8 (3.6 to 4.1) | 3.5 (3.0 to 3.6) |
| 100 | 1,000 | 393 (264 to 689) | 343 (192 to 497) | 157 (117 to 216) | 26 (23 to 28) |
| 65,536 | 1 | 3.7 (3.5 to 4.3) | 2.5 (1.9 to 2.7) | 2.6 (2.2 to 2.6) | 2.3 (2.0 to 2.4) |
| 65,536 | 16 | 7.6 (7.1 to 8.0) | 7.5 (6.9 to 8.4) | 7.4 (6.9 to 8.4) | 8.6 (8.0 to 10) |
| 1,048,576 | 1 | 0.34 (0.29 to 0.36) | 0.26 (0.25 to 0.30) | 0.28 (0.24 to 0.29) | 0.29 (0.24 to 0.30) |

## Gateway

A write takes one durable round trip, and a connection has one in flight, even in a pipeline, unless writes are merged. Consecutive pipelined reads of one shard share a request.
Spread writes over connections, one per player if possible, or put several in one `MULTI` block.
The figures below are of development builds that predate the costs of 0.3.0 and later, such as the leases of contended scripts.

Thousands of commands per second with `--at-least-once`, from `bench/scripts/time_gateway.py --runs 5` on a 32-core VM that also runs five nodes on one disk.
Each is the median over a million keys. In parentheses is the median ratio to the same command in alternating runs of 0.1.0.
Runs vary by about 10%. The target for strong commands, a ratio of 1, is missed by up to 10% in some rows, and by far for pipelined writes, which 0.1.0 merged.

| Connections | `SET` | `HSET` | `CAUSAL HSET` | `GET` | `CAUSAL GET` |
|---|---|---|---|---|---|
| 1 | 1.1 (1.08) | 1.3 (1.12) | 1.4 (1.15) | 3.9 (1.07) | 3.9 (0.61) |
| 50 | 32 (1.01) | 30 (1.02) | 31 (0.98) | 54 (1.02) | 47 (0.90) |
| 1, pipelines of 64 | Not measured | Not measured | Not measured | 8.8 (1.11) | 8.0 (0.79) |
| 50, pipelines of 16 | Not measured | Not measured | Not measured | 108 (1.04) | 104 (0.93) |
| 1, a new one per command | 1.2 (1.17) | 1.2 (1.13) | 1.3 (1.13) | 3.0 (1.05) | 3.3 (0.75) |
| 50, a new one per command | 13 (0.90) | 14 (1.07) | 13 (1.02) | 16 (0.97) | 15 (0.81) |

A causal command makes the same request as a strong one, whereas 0.1.0 used the causal path. All on one record:

| Command | Rate |
|---|---|
| `INCR`, on 50 and on 1,000 connections | 31 (0.90) and 55 (0.97) |
| `APPLY ID`, on 1 and on 50 connections | 1.4 (0.96) and 30 (0.94) |

Thousands of commands per second of the gateway / of Redis 7.0 with `appendfsync always` and no replica, from `bench/scripts/compare_redis_commands.py` on an 8-core VM.
Each is the median of three runs, on collections of 500,000 items. With 100 items the gateway's rates of reads differ by less than 30%.

| Command | 1 connection | 50 connections |
|---|---|---|
| `ZADD` | 1.2 / 3.1 | 21 / 41 |
| `ZRANK` | 4.5 / 10 | 50 / 68 |
| `ZREVRANGE 0 99 WITHSCORES` | 3.1 / 4.3 | 18 / 18 |
| `SISMEMBER` | 3.8 / 8.2 | 55 / 64 |
| `LRANGE -100 -1` | 3.7 / 7.9 | 21 / 41 |
| `RPUSH` | 0.7 / 2.1 | 17 / 39 |
| `PUBLISH` | 0.9 / 9.1 | 16 / 55 |
| `ZSCAN`, by default 100 / 10 members | 0.7 / 6.7 | 9.6 / 45 |
| `SCAN COUNT 1000` | 0.2 / 1.5 | 1.0 / 2.3 |
| A script without a call | 3.8 / 8.3 | 25 / 66 |
| A script with three calls, on random keys | 0.4 / 2.4 | 4.2 / 24 |
| A script with two calls, on one key | 0.6 / 3.2 | 0.6 / 32 |
| `SPOP` on one key | 0.5 / 1.7 | 0.6 / 36 |

## Shard count

These are the ranges of three 8 s runs of `peak.toml` at 100,000 operations/s, with five nodes on one 8-core VM, which commit `6bbdc26` recorded before release 0.2.0:

| Shards | 16 | 64 | 400 | 4,096 |
|---|---|---|---|---|
| Thousands of operations per server core-second | 33 to 35 | 30 to 33 | 26 to 28 | 16 to 19 |

## Sizing

The figures are measured, and predate the costs of 0.3.0 and later. Those of the CPU follow from performance.md, those of cold loads are of
[release 0.1.0](../measurement/scale-runs.md#data-beyond-memory), and the others were recorded before release 0.2.0 (`bd0ad7b`). The example is derived from them and has not been run:
900,000 operations/s, 2 million online players and 3 TB, in 400 shards of 5 replicas.

| Resource | Cost | Example |
|---|---|---|
| CPU | Over all replicas, 110 µs per operation at 2,250 operations/s per node, and 53 µs at 18,000, with 2,000 clients. 16 µs with a few clients, whose requests share packets | 100 cores; 200 nodes of one core leave room for twice the rate |
| Memory | `memory_bytes` per node, plus at least a tenth for sockets and the page cache. It does not grow with the stored data | The default of 4 GiB; 5 GiB per node |
| Cache | 3/8 of `memory_bytes`, less 64 MiB. Keep the active records within half of it: 0.9 KB per online player and replica, plus the shared records in use. Values above 4 KiB count only while they are dirty or read repeatedly | 45 MB of players per node, in a cache of 1.5 GB |
| Cold loads | One for each login or other cache miss. A node on 4 cores served 3,000 logins per second. It refuses what it cannot serve in time | |
| Sessions | Nothing on a node; 32 B in the client while idle | |
| Disk | 1.0 to 1.2 B per stored byte and replica for incompressible values, and up to 1.5 times that before a compaction. Add five times `checkpoint_wal_bytes`, and leave a third free | 75 GB of data per node; 250 GB also covers the repair of a zone |
| Restart | The replay of up to 1.25 times `checkpoint_wal_bytes` (twice with few shards, or in the first checkpoint), at about 300 MB/s | |
| Repair | 65 to 83 MB/s per transfer | 2 minutes per replica |

The fewest machines that hold this load from thousands of clients with one of five zones lost, derived from smaller runs:

| Network | Measured | Machines of 2 cores | With room for twice the rate |
|---|---|---|---|
| Packets cost what they do on loopback | Five nodes hold 90,000 operations/s within the latency limits. Without a zone, a node leads a quarter more | 65, with 230 GB of data each | 125 |
| A user-space tunnel on the same cores | Servers of 3 cores each held one shard, through the loss of a zone. Those of 2 cores held it, but not the hottest shard's failover | 400 of 3 cores | The same, on hosts that steal little time |

One shard runs on one core, so size for the busiest one. In `peak.toml` it takes 1.2% of all operations.
With a small `memory_bytes`, followers fall behind in a bulk load and catch up from snapshots. Wait for
`status --check` before you rely on the usual fault tolerance.

## Others

- With `bench/scripts/time_split.py`, a shard of 7.5 GB at 9,000 operations/s had no request longer than 24 ms during its split, on three nodes of one 32-core VM.
- The conversion of 480,000 idempotency keys of 0.1.0 took a minute on four busy cores.
- The event loop of the profile-guided build takes 14% less user time.
- What 0.4.0 changed for speed, as its changelog first listed it:

  - A request with an idempotency key takes one round trip instead of three, and a new key needs neither a clock quorum nor a disk read. A causal request on a record with a deadline takes one instead of two.
  - Payments into two hot records queue instead of failing with `conflict`, and the loser of a contested claim takes one round trip, also with an idempotency key.
  - Clients reach nodes over UDP, with two packets per request and one socket. One with 2,048 or more sessions waits at most 125 µs for a batch, instead of 250.
  - `backup` and `export` pause no writes, unless a leader or the command is of 0.3.3.
  - Checkpoints hold up requests less. A busy node with only one core writes its WAL less often while most requests are causal, which lowers both p99s and adds about 0.25 ms to the strong median.
  - A node that serves players warms its cache at up to 4,000 records/s before it takes over a shard.
  - The packages have a profile-guided `tandemkv`, which `make optimized` builds.
  - A strong write does not wait for one stalled disk, and a shard that catches up after a lag hardly delays others.
  - A node needs only one core: checkpoints and merges run in the event loop's idle time. Nodes exchange fewer packets. One with at least 3 GiB of `memory_bytes` and little data has up to 100 MiB more resident memory, for huge pages.
  - After one TLS handshake, a client reconnects with a ticket. A TLS connection takes 5 KiB instead of 24.
  - Moves of replicas have no cluster-wide limit, many complete at once, and their planning takes about 10 ms at most with 1,000 nodes.
