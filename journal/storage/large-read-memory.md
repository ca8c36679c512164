# Large cold reads: memory above the budget, and slow logins

All runs have one replica with 16 shards and `memory_bytes = "640MiB"`. They shared a 32-core VM and its disk with
other work (load average 17 to 74), so the latencies are noisy. Each figure is one run.

## Problem

The audit after 30 minutes of `cold_logins.toml` took a node to 641 MiB. The guess was that nothing bounded the
loads and replies in progress. In the same run the login p99 was 215 ms.

## Reproduction

| Name | Load |
|---|---|
| Audit | `cold_logins.toml` at 30,000 operations/s in a cgroup of 768 MiB, with 60,000 accounts and 30,000 players that are loaded with a save. 80,000 extra chat messages/s fill the cache in the first 20 to 30 s. The audit follows |
| Single | 200 clients offer 4,000 strong reads/s of 2,000 records of 0.5 to 1 MB, for 7.5 s. The node has 2 cores and a cgroup of 4,000 MiB |
| Batch | As Single, with 400 causal reads/s of 16 records each |

Single and Batch are overloads in every version.

## Causes

The node's `cache_bytes` metric, sampled each second, showed that the cache itself exceeded its limit of 176 MiB: it
reached 286 MiB in an audit and 852 MiB in Single. The mechanisms below come from reading the code, and a test
fails for each without its fix. No heap profile was taken.

1. **Loaded values waited for a checkpoint.** Loaded and written-back records shared one truncation queue, whose
   entries are pinned. A paced checkpoint keeps a batch open for seconds, and its first record blocked every loaded one
   behind it. A record with any cell in that batch could not drop a loaded value either. Loaded records now have their
   own queue, and only values from the log wait for their batch.
2. **A reload counted as two reads**, one before the load and one after it. Every reloaded value therefore
   counted as read repeatedly, and stayed in the cache.
3. **Eight threads load faster than one loop replies.** Finished loads queued without a bound, and one iteration then
   moved all of them into the cache and into replies. No load starts now while they total 1/256 of `memory_bytes`.
4. **Reads that already waited ignored the limit on a connection's output**, and no limit covered all connections.
   `OutputBudget` refuses large results beyond three times `max_waiting_bytes`.

The guess named 3 and 4 only.

| Highest resident MiB (highest sampled cache MiB) | Audit | Single | Batch |
|---|---|---|---|
| Before | 614 (209) | 1,749 (604) and 2,016 (852) | 2,772 (1,102) |
| Before, with an allocator that decommits at once | 589 (286) | | |
| Fixes 2 to 4, where a connection without output always gets a result | | 410 (179) | |
| Also fix 1 | 562 (175) | 426 (193) | 701 (265) |
| Also a limit on connections without output | | 419 (179) | 672 (312) |
| Also 16 sorted runs (final) | 483 (176) | 515 (179), with its bulk load | 615 (306) |

Fixes 2 to 4 were not measured apart. The first Audit run lasted 70 s and the others 46 s. Single completed 197 and
222 reads/s before, and 1,900 to 2,500 after.

Truncating a value directly after the callbacks of its load was written and dropped: Single did not need it.

## What remains

- **Batch still overfills the cache**, by 136 MiB at most. The likely cause is that a waiting request pins its
  cached records until its last load ends. A queue in front of the pins would bound that, but would also limit
  multi-record requests after a failover, and was not built.
- The stored results of requests that write had no bound, until [R9](../protocol/stored-results.md).

## Stored results

With strong reads, Batch took the node to 3,233 MiB while the cache stayed below 213 MiB, and the node took 1,677 MiB after a
restart. Such a read crosses shards, so it is a transaction. By R3, each shard logged each client's result and kept it until that client's
next write or its expiry. This was a hole in the protocol's resource bounds, not in its answers.

- **A budget for stored results, with an early acknowledgement from the client** (not built then; [later it was](../protocol/stored-results.md)). Clients that exit before they acknowledge
  would fill the budget, and others would be refused for 10 to 20 minutes.
- **Evaluating a retried prepare again under its lock** (not built). The decider's part holds no lock.
- **Not storing the large results of read-only transactions** (T5, built). A transaction without effects can simply run again when a reply is
  lost. The outcome is still stored, so the locks and decisions are unchanged. The client must set the flag, because a read-only
  part can belong to a transaction that writes.

With T5, the same load peaked at 614 MiB, and a tenth of it at 600 MiB. Both overload the node's two cores: 7,050 and 65 operations failed.
A request that writes and also reads large values still has its result stored, since it must not run twice.

## Under faults

The sixth [independent check](../testing/independent-check.md) took a node with 512 MiB to 728 MiB, with large cold reads beside an overload of the main job, kills,
pauses and snapshot transfers. Its schedule was repeated for 45 s at 200,000 operations/s, with each node's metrics sampled about twice per second. Each line is one
run with its own seed, beside other work. The cache's limit was 128 MiB.

| Build | Highest resident MiB | Highest sampled cache MiB | Longest outage of the cold reads, s |
|---|---|---|---|
| `7d979cb` | 706 | 284 | 7 |
| A request that needs a load is refused while the cache is a quarter above its limit (`87baf12`) | 654 | 193 | 16 |
| The same, with an allocator that decommits at once | 523 | 270 | 20 |

I expected the pinned records to explain the excess. They are a part of it: the highest resident samples had a cache near its limit, a few seconds
after a peak, and most of the excess went with the allocator's delay. The refusal did not hold the cache in the last run, since
requests that are already admitted still load their records. Both changes had longer outages, which single runs do not attribute, and neither was kept
(`662c2fe` removes the first). Reserving a load's bytes before it starts would be the root fix, and needs record sizes that the store does not index.
The miss stands in [configuration.md](../../docs/configuration.md#memory).

## Slow logins

Audit with `cache_bytes = "128MiB"`, 50,000 players and 70,000 accounts reaches about 4,700 misses/s within a minute.
The node and the generator share 4 cores. The figures cover the last 26 s, and CPU and disk reads 10 s of those. With
64 MiB the node refused requests throughout, which showed nothing.

| Design | Table files | Load threads, cores | Disk reads, MB/s | Login p50, p99, ms | Causal p99, ms |
|---|---|---|---|---|---|
| Compaction at 76 runs (before) | | | | 2.7, 125 | 83 |
| The same | 126 | 1.70 | 276 | 377, timeout | Timeout |
| 24 load threads instead of 8 | 126 | 2.23 | 481 | 5.2, 57 | 28 |
| Compaction at 16 runs | 23 | 1.16 | 156 | 1.3, 10 | 6.3 |
| The same | 23 | 1.19 | 162 | 1.1, 8.0 | 3.2 |

The limit of 76 assumes that most runs hold other shards. A small cache makes checkpoints frequent and small, so the
runs probably overlap, and a miss reads a block from many of them. More threads mostly wait for a core (5.5 threads on
average), and took the node to 594 MiB against 453 and 457 MiB with 16 runs.

The limit is now one run for each 40 MiB of `memory_bytes`, and at least 16. That leaves the default of 4 GiB
unchanged; no size between the two was measured. The target of 5 ms is not met, and both runs with 16 still had failed requests
before the last 26 s, during or just after the extra chat load.

The full 30-minute run at `662c2fe`, on a 4-core VM, had a login p99 of 6.6 ms and no refusal, against 215 ms and 8,069 on another VM before.
The causal p99 rose 2.8 times with the logins, which share the node's four cores with the generator.

The cost is more compaction in a bulk load. With all 280,000 accounts and 60 s of `cold_logins.toml`:

| | Bulk load | Highest disk use | Highest resident MiB | Server CPU | Login p99 | Causal p99 |
|---|---|---|---|---|---|---|
| Before | About 67 s | 15.9 GiB | 442 | 71 s | 7.2 ms | 1.5 ms |
| Final | About 105 s, beside another run on the same disk | 17.6 GiB | 414 | 68 s | 8.1 ms | 1.2 ms |
