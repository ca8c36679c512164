# Cache misses and page faults

## Problem

The first build saturated five event loops at about 200,000 operations/s of the main job: 25 µs per
operation, against an estimate of 3. `get_record` and `memcmp` had 42% of the samples. The estimate
had assumed 100 ns per cache miss. A test program measured the real cost, on three virtual machines:

| Working set, pages | Dependent miss, ns | In prefetched batches of 16, ns | First touch, µs per 4 KiB |
|---|---|---|---|
| 16 MiB, 4 KiB | 78 to 249 | 9 to 27 | 2.9 to 5.4 |
| 2 GiB, 4 KiB | 309 to 597 | 25 to 85 | 3.2 to 16.3 |
| 2 GiB, huge | 177 to 419 | 19 to 50 | 0.3 to 12.2 |

The highest figures are the 32-core machine's. There, anything beyond the 1 MiB L2 cache costs a
DRAM access. A lookup was a chain of five misses (control byte, slot, record, key, cell array) and
then the cell's bytes, and every write does it on five replicas.

## Options

- **One allocation per record.** It shortens the chain to three, but records would move, and a real
  account of 30 KB spills anyway. Not built.
- **Overlap the misses (chosen).** A batch of lookups advances one step at a time, with a prefetch for
  the next. The table has the hash beside the pointer, the key is inside the record, and a cell holds
  the first 16 bytes of its name.

Batches need several lookups at hand, but a shard commits about three entries at a time.

- The first design copied followers' effects into one queue per node. It left the completion records
  and the log's own structures cold, which were 12% of the samples, and needed a flush before every
  other use of a cache. It was replaced before it was committed.
- Followers now apply 32 committed entries of one shard together, or fewer when a witness needs it or
  the leader is quiet. Client requests of one iteration are decoded first, across connections.

## Wrong guesses

- **8 bytes of the name in each cell would be enough.** Names such as `position` and `item:…` are
  longer, so the search still read the cell's bytes: 10% of the samples in `memcmp`.
- **The prefetches were running.** The profile still showed the lookups. GCC 12 had removed 7 of 21
  prefetch instructions, because a function that only prefetches has no effect. With an empty `asm`
  statement beside each, `single_record.toml` on an 8-core machine went from saturation at 1.10
  million operations/s (272,000 per core-second, `get_record` and the cell search 14.5% of the
  samples) to sustaining the same rate (301,000, under 3%). One run each.
- **Link-time optimization would help.** 198,000 and 188,000 operations per core-second without it,
  193,000 and 198,000 with it. Not used.
- **mimalloc's `large_os_pages` and `reserve_os_memory` would remove the page faults.** The loop still
  spent 6% clearing pages, against 11% without them on another machine.

## Page faults

The hypervisor takes back freed guest pages, so fresh memory can cost 3 ms per MiB. A node whose
cache grows by 45 MB/s would lose an eighth of its loop to that, in stalls of up to 6 ms per huge
page. A thread now touches regions ahead of the cache's growth and hands them to mimalloc, which
never returns them. The cost stays in the process (about 0.1 core while the cache grows) but leaves
the loop, whose profile no longer lists page clearing. A node below 8 MiB reserves nothing ([request-path](../network/request-path.md)).

The changes were made while other work loaded the machine, so apart from the figures above they were
judged by profile shares, not timed one by one. docs/performance.md has their joint gain.
