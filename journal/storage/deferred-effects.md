# Followers that defer their effects

## Problem

Four followers applied every committed effect to a cell cache that nobody read: a hash lookup, a chain of four cache misses and often
an allocation per cell, and the same misses again in the checkpoint. An ablation in which followers applied nothing bounded the gain at
1.5 to 1.9 of 6 µs of event-loop time per operation, and at 38% of the resident memory.

That cache has one use. A follower that has every record is a leader that needs no load. Without it, a dead node's share of the peak is
180,000 requests/s for records that only the store has.

## Options

| Option | Verdict |
|---|---|
| Every follower caches | The previous design, and "5" below |
| Only the leader caches | "1" below. It misses the 200 ms for a failover at a ninth of the peak rate |
| The preferred leader and its successor cache, and the others copy effects to a buffer | Chosen ([A1 to A3](../../docs/rules/data.md#deferred-effects)). "2" below |
| The successor is whoever is next among the live nodes | Not built. Each failure would make the survivors fill 160 caches just when they have the least time. The placement alone also tells a recovery which shards to defer |
| A candidate writes its buffer to the store instead of applying it | Not built. Every such election would wait for a store write. Now only one that meets a checkpoint does |
| An index of the buffer by key, applied on each record's first use | Not built. It would shorten only the elections that no successor wins |
| Followers skip the results of causal writes | Not built. Larger batches (below) did not change the cost of the control state, so it seems to lie in the leader's small batches |

The three variants were one build with the number of caching replicas overridden in `Replica::set_placement`. All runs had five nodes on
six cores of an 8-core VM, whose cache misses are slow and whose runs differ by up to 25%, so only alternating runs compare.

## CPU time and memory

`peak.toml` at 180,000 operations/s with 600,000 sessions and 80 shards, which gives a shard its peak rate. Iterations were fixed at 1 ms,
since a saturated loop turns any saving into smaller batches: the first comparison, without that, showed no gain. Checkpoints came every 256 MiB.
Times are µs per operation, from three alternating runs each.

| Caching replicas | Loops, user | Loops, kernel | Store, user | Pre-faulting | Resident, GB |
|---|---|---|---|---|---|
| 5 | 10.0 to 10.5 | 3.3 to 3.5 | 1.7 to 1.8 | 0.9 | 5.5 |
| 2 | 9.0 to 9.2 | 4.1 to 4.3 | 1.9 to 2.0 | At most 0.1 | 3.4 |
| 1 | 7.9 to 8.3 | 3.9 to 4.1 | 1.8 to 2.1 | At most 0.1 | 2.9 |
| 5, with reused batch buffers | 10.3 to 11.3 | 3.1 to 3.4 | 2.0 to 2.2 | 0.9 to 1.0 | 5.5 |
| 2, likewise | 9.4 to 10.0 | 3.4 to 3.7 | 2.2 to 2.3 | At most 0.1 | 3.7 |

So the loops save about 1.2 µs of user time, and all threads about 0.6 µs, apart from the pre-faulting, which ends when memory stops growing.
Disk bytes are unchanged, since the store drops the duplicates within a batch.

## Failover and restart

400 shards, 400,000 sessions, 100,000 operations/s, SIGKILL after 22 s, and about 700 MB of WAL. The figure is the longest time for which a shard
answered nothing. No request failed except with `rolled_back`.

| Caching replicas | One node killed, ms | Two nodes killed, ms | Restart of one node, s |
|---|---|---|---|
| 5 | 60, 61, 62, 76 | 124 | 3.0 to 4.5 |
| 2 | 62, 69, 76, 119 | 274; 443 while a candidate backed off and waited for ticks | 3.1 to 3.5 |
| 1 | 264; 369 likewise | | 2.3, 3.6 |

With one failure, the successor won every election in all four runs. It can lose one if the leader dies between two sends. With two failures, a quarter
of the affected shards had to apply a buffer. The first checkpoint comes after 512 to 1,024 MiB of WAL, so these runs may not show the loads of such a leader.
A restart's profile was dominated by the VM's page faults, so these runs do not show a clear gain there.

## What failed

- **The gain moved to the store.** With RocksDB, the loops saved 0.9 to 1.4 µs, and sorting twice as many pairs took 0.4 to 0.9 µs of that back.
  The table store's radix sort takes 0.2 µs.
- **The gain moved to the kernel.** A checkpoint's 36 MB batch buffer had come from the heap reserve only while that kept growing. With flat
  memory the allocator mapped each one afresh, and the loop took 4,300 page faults a second. Reusing the buffers leaves 400.
- **Batches of 256 entries** at deferring followers, to spread the misses on the shard's tables, changed nothing: 4,246 profile samples against 4,231 in the
  functions that apply entries. A limit in bytes remains, since a batch is copied in one step.
- **A small working set got worse.** `single_record.toml` (100,000 records, 16 shards, 300,000 operations/s) saved 0.45 µs in the loops' user time and lost it in the store and
  the kernel, and memory rose from 0.4 to 1.8 GB. A node now defers only above 64 MiB of dirty records, and that run takes 0.5 GB. `large_values.toml` saved 1.6 µs and lost 1.0.
- **A candidate that paused only while the cache was exhausted** took four times `cache_bytes` in a scenario: that signal is off between two checkpoints,
  and small cells take many times the memory of their effects. It now compares the dirty bytes with the limit.

## Remaining cost

A successor that leads has no successor of its own until the placement changes. If it then fails or shuts down, its shards wait for a buffer, and start with a cold cache.

## Reasons for the rules

- **A1** Effects are blind writes, so only their order matters.
- **A2** The cache would otherwise hide the newer values in the store.
- **A3** A leader reads only the cache and the store, which must have every committed effect.
