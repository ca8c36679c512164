# Bounding a node's memory, and surviving an active set larger than the cache

## Problem

Two faults showed with data beyond memory. A node whose active records outgrew `cache_bytes` timed out
44% of its requests for as long as the load lasted. And no setting bounded the process: nodes with a cache
of 256 MiB were killed at 768 MiB in a bulk load, and again in the recovery after it.

## The collapse

Two things fed each other. A player's record is mostly one save of 30 KB that is read once, at login, but
the cache kept or evicted whole records, so it held 30 times fewer players than it could. Each miss then
queued a load, and once the queue was longer than the timeout, every load finished after its request had
failed.

| Change | Reason |
|---|---|
| A clean value above `large_value_bytes` is cut to its tag unless it is read repeatedly, and is loaded again by a read | A write to such a field needs only its type |
| A request that needs a load is refused while the oldest load is older than a quarter of its timeout | The loads that are admitted then finish in time |
| Followers' records are evicted before leaders' | A follower never reads a cell |

One replica in a cgroup of 768 MiB, 100,000 accounts, 30,000 operations/s with five times the usual saves,
150 s, both builds side by side. The changes were not measured apart.

| | Failed operations | Cores |
|---|---|---|
| Before | 873,936 | 3.3 |
| After, with `memory_bytes = "640MiB"` | 0 | 1.4 |

Truncation has three ways to give a wrong answer: reading the tag as the value, truncating before the
store has the value, and a reload that brings back a cell that was deleted since the last checkpoint. Each
is a mutation that the simulator catches; it draws `large_value_bytes` as low as 1.

## The bound

One setting, `memory_bytes`, now derives the defaults of every cache and queue. Two users of memory had
no setting at all:

- **Recovery** cannot evict, since replayed cells are dirty. The cache now counts what a replay would
  take, starts a checkpoint at half of `cache_bytes`, and stops taking entries at all of it.
- **The allocator.** mimalloc 2.0.9 keeps about 31 MiB resident for each thread that has allocated, which
  was 250 MiB for eight load threads. `mi_collect` and reads that bypass the block cache changed nothing.
  Decommitting at once saved 100 MiB. The number of load threads now follows `memory_bytes`.

A hard limit in the allocator was not built. A failed allocation in the middle of applying an entry has no
better outcome than the kernel's kill.

## The budget under a bulk load

A bulk load of 8.5 GB on five replicas took a node with a budget of 640 MiB to 696 MiB, although its cache, log
and block cache were 235 MiB. A compaction holds a read buffer of 1 MiB for each sorted run, and batches of 5 MiB
leave up to 304 runs. One replica per machine, one run each, on machines of unequal speed:

| Read buffer | Allocator | Highest resident MiB | Load time |
|---|---|---|---|
| 1 MiB | Default | 621 | 69 s |
| 256 KiB | Default | 459 | 51 s |
| 128 KiB | Default | 424 | 71 s |
| 1 MiB | Decommits at once | 538 | 86 s |
| 128 KiB | Decommits at once | 361 | 59 s |

The buffer is now 1/4096 of `memory_bytes` (`bd6e8e2`). The allocator is unchanged.

## Two load threads were too few

One replica under 30,000 operations/s and 1,000 logins/s kept its memory for 30 minutes at `bd6e8e2`, but
refused 233,846 requests (0.4%), more in each of the last minutes. Its active records outgrew the cache, and
2,700 misses/s saturated its two load threads.

The 31 MiB per thread above did not hold in this test. A bulk load peaked at 435 to 450 MiB with four threads
and 445 to 447 MiB with eight, against 436 MiB with two. In 24 s at 3,000 logins/s, each of five machines ran 2, 4
and 8 threads: the peaks were 303 to 368, 326 to 380 and 330 to 363 MiB, and only one run refused requests,
28,085 with two threads. Its latencies were lost, since the generator was older than the server and failed
on its usage report. Every node now has eight threads (`6949e4a`).

The same 30 minutes with eight threads, on another machine, had 8,069 refusals, and a causal p99 with logins of
5.5 ms instead of 291 ms. The misses still rose throughout. The threads do cost memory when records are large:
the audit after the run peaked at 641 MiB, against 594 MiB with two threads. Nothing limits the bytes of the
loads and replies in progress, which was the guess. [large-read-memory.md](large-read-memory.md) has the causes
and the fixes.
