# Making `memory_bytes` a limit

## Problem

In version 0.1.0, `memory_bytes` sized the cache and some queues ([memory-budget.md](memory-budget.md)), but nothing that grows with the
number of clients. On nodes of 512 MiB, 20,000 short clients took 976 MiB and 300 writes of 8 MiB took 911 MiB. Forty connections that did
not read took a gateway to 2.7 GiB. Results that were kept for retries stalled every checkpoint for 620 to 840 ms.

## Options

| Option | Verdict |
|---|---|
| An allocator that fails at the limit | Not built. An entry that is half applied has no better outcome than the kernel's kill |
| Sampling resident memory, and refusing near the limit | Not built. A burst of large requests is faster than a tick, and memory that the allocator keeps would refuse requests for good |
| Pools with reservations, and admission before the first effect | Chosen. Its weakness is a consumer without a pool, and the measurements below found three |
| Closing a gateway's slow readers | Not built. A stock client resends its commands. Their replies go to unlinked files instead |
| Large results as internal records | Chosen. It replaces the limit on their total in [stored-results.md](../protocol/stored-results.md), which let one dead client refuse others' writes |

## Measurements

Peak resident MiB (`VmHWM`) of the largest of five nodes of 512 MiB, which share an 8-core VM. No cgroup enforced the limit, so the kernel's
memory is not included. Each cell is one run of `measure_memory.py`.

| Load | Pools alone, on RocksDB | With the table store and B1's limits on large writes |
|---|---|---|
| 300 clients write 8 MiB | 1,015, with 26 elections | 327 |
| 300 clients read 8 MiB | 738 | 445 |
| 100 gateway connections write 8 MiB | 690 | 249 |
| 300 clients write and read 1 MiB | 405 | 269 |
| 20,000 clients write to 64 keys and close | 49 | 56 |
| 100 gateway connections do not read (the gateway) | 160 | 160 |

The pools alone thus passed their tests, and left the first load as bad as before. A list of the live allocations at the peak showed why:

1. **RocksDB held 700 MiB in 78 blocks**, which matches one block of 8 MiB for each input of a compaction. With the table store alone, half of the load peaked at 571 MiB.
2. **A node follows four leaders, each with its own `max_pending_bytes`.** Its logs held 150 MiB and its WAL batches had a capacity of 270 MiB.
   A quorum commits without a slow follower, so no leader's limit bounds that follower's open batch. Large writes now take turns, and a
   follower ignores entries while its batch is full. Limiting a follower's uncommitted entries was rejected: two full followers could each wait for the other.
3. **A record that is written all the time is never clean**, so it was never evicted. Beside `tandemkv-extreme` a node held 387 MiB of small allocations, with
   a cache of 128 MiB, and the case `long_list_names` did not end. A record above a quarter of the cache now loses its clean cells after each
   checkpoint, and the case takes 38 s. Stopping all writes while the cache is over its limit was rejected: a waiting request pins its record, and would stop the node.

`peak.toml` at 100,000 operations/s cost 38.9, 38.8 and 40.1 µs per operation before the pools, and 39.2, 40.0 and 39.8 µs with them, in
alternate runs of 12 s. The loops' user time rose by 0.6 to 1.6 µs in these pairs, but a profile gave the accounting of reservations 0.1% of their samples.

## What remains

Beside `peak.toml` and `tandemkv-extreme`, nodes of 512 MiB peaked at 824 MiB. An element's cell name starts with its slot, so the lists of a record
interleave, and a read of one full list loaded and pinned all of them. A sliced read now unloads what it has passed: `long_list_names` alone peaks at
282 MiB instead of 593. Refusing such a read would have made it fail for ever on a small node.

With `stall_per_mille = 0`, three such nodes beside `peak.toml` peaked at 499 MiB in 66 s, which ended during `full_lists`. But 434,376 operations of other players failed (3%
of the run). The cause was not examined; the suspect is that a node takes no entries at all while dirty cells fill its cache.
