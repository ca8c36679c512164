# The leader's cost per request

## Problem

After followers began to defer their effects, the profile at 300,000 operations/s was flat: completions 9%, witnesses and locks 9%,
allocation 6.5%, and 7% in the first accesses to a shard's objects. Nearly all of it was cache misses.

## Options for 0.2.0

5 pinned nodes on one 8-core VM, 200,000 operations/s for 7 s, three alternating runs. The figures are the loops' user time in µs per operation.

| | Before | After |
|---|---|---|
| The four changes below, together (chosen) | 11.0; 10.7; 11.0 | 9.5; 9.8; 10.3 |
| On top of those, `-O3` with link-time optimization | 10.1; 10.0; 10.0 | 10.5; 10.0; 10.6 |
| On top of those, profile-guided with link-time optimization | 10.1; 10.0; 10.0 | 9.6; 9.4; 9.6 |

The four were not timed one by one, since each is below the noise of these runs:

- Locks and witness records are in one array with one open-addressing index, in place of a tree and a hash map per table.
- A batch of requests prefetches the shards' objects in four passes.
- Completions are prefetched, on leaders and followers.
- `operator new` prefetches the next free block. mimalloc's free lists run through memory that was freed long ago.

Profile-guided optimization repeats, but gains 5% of the user time and 3% of a node's. It would need a training run of a whole cluster in
every build, so it is not the default ([request-path](request-path.md#the-build)).

## Options for 0.3.0

The aim was half of 0.2.0's loop CPU. Ablations had attributed 4.6 of 11.4 µs per operation to leaders, witnesses and successors, with an
estimated floor of 0.85. **The changes below removed about a quarter of the time outside socket calls, which is a sixth of the loops' time.**

### Method

Five pinned nodes on an 8-core VM, 400 shards, 400,000 players and 10 clients, with the mix of `peak.toml` at 900,000 operations/s of a virtual
clock. A preloaded library made each `epoll_pwait2` one step of 250 µs and discarded the WAL's writes; checkpoints were postponed. One cluster per build
stayed loaded, and they ran in turns of under 0.1 s. A figure is the median ratio of 40 to 80 such pairs, for the time outside socket calls.
Repeats differ by about 4 points. The harness is not in the repository.

### Chosen

| Change | Ratio to the build before it |
|---|---|
| A client's watermark and up to three completions take one cache line (`ClientTable`). Six tables apply each write, and a lookup was three dependent misses | 0.87; 0.89; 0.87; 0.95 |
| Names of up to 16 bytes and values of up to 8 are in the cell, and the loop reuses its freed blocks | 1.00 (see the wrong guesses). The allocator took 400 ns in 0.2.0, and 120 after the next row |
| A pending version remembers its record and cell, so a commit needs no lookup. Prefetches run in tight loops (`PrefetchList`), and include list elements | 0.94 |
| The last two together, with `memcpy` | 0.87; 0.96; 0.92; 0.93 |
| Fingerprints of a record's first 16 names, an encoder with its cursor in a register, and a witness that decodes a request once instead of twice | 0.95, one run |
| A leader's commit waits for memory twice instead of four times | 0.94; 0.98 |

The builds of the last two rows also differ by unrelated changes. The last one had 0.75 of 0.2.0's time outside socket calls, and 0.83 of its loop time (one run).
A later build, with parallel commits and the new batching rule, had 0.86; 0.86; 0.79 and 0.83; 0.83; 0.79. The rise outside socket calls was not traced.

### Costs elsewhere

One thread without prefetches, three alternating runs; the medians. Memory is resident memory.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| A player of 7 fields: bytes; cold lookup | 1,002; 910 ns | 970; 780 ns |
| An account of 300 fields of 100 bytes: bytes; cold lookup of any field | 51,200; 910 ns | 46,400; 950 ns |
| The same for three fields in constant use, whose indexes `CellHints` remembers | 270 ns | 125 ns (one run had 420) |
| The same with names of 31 bytes: bytes; cold lookup | 60,900; 1,730 ns | 60,900; 1,560 ns |
| A record of 1 million counters: bytes per field; lookup | 56; 1,150 ns | 40; 970 ns |
| 20,000 clients in each of 40 shards: bytes per client; time per entry | 222; 300 ns | 109; 180 ns |
| The same with results of 60 bytes, which do not fit into the line | 265; 720 ns | **359; 770 to 940 ns** (two runs) |
| Two clients with 2,000 unresolved requests each: time per entry | 42 ns | **69 ns** |

### Not chosen

| Option | Ratio |
|---|---|
| Interleaving the prefetch steps with the execution of earlier requests, in groups of 1, 2, 4 or 8 | 1.07; 1.05; 1.06; 1.04 |
| The same for a successor's entries, in groups of 4 or 10 | 1.02; 1.01 |
| `prefetcht1`; `prefetchnta` | 1.12; 0.98 |
| Batches of 24 requests instead of 128 | 1.00 |
| Followers apply 96 entries together instead of 32 | 0.95; 1.00; 1.01; 0.99 |
| mimalloc's `large_os_pages` | 1.00 |
| No timing of each request | 0.99 |
| Link-time optimization with `-fno-plt` and `-mtune=skylake`, which avoids `rep stos` | 0.92; 0.96; 1.02 |

### Wrong guesses

- **A denser record would be the largest gain.** In a batch of 48, a miss costs 10 ns for one line and 36 ns for eight, against 220 to 300 ns alone.
  What costs time is each miss that overlaps with nothing. One block per record would save one step of four, and was not built.
- **A prefetch does not block.** With 200 other instructions between two prefetches, each took 53 ns instead of 10, and in pages of 4 KiB
  171 ns instead of 14. Presumably it retires only after its page walk. That also explains why interleaving gained nothing.
- **`std::ranges::copy` is `memmove`.** From `const char*`, GCC 12 copies byte by byte. That cost 100 ns per operation, and hid part of the gain of the smaller cells.
- **A search without branches is faster.** In a cold account of 300 fields it took 1,630 ns instead of 890, since the CPU no longer loads ahead.
- **A shard that one of the last 256 requests used is still in the L2 cache.** Without its prefetch, trivial accessors took 20 to 50 ns per operation each.
- **Larger batches on followers gain 15%.** They did when one cluster switched between both sizes, because the work moved into the other size's turn.

## Flat witnesses and denser records

Both were built in a correct form, and are in the tables above.

- **Witnesses** keep their records in one array with an open-addressing index (`FootprintTable`), and decode a request once. The prototype that gained 3% had one cache line of hashes per shard:
  it tested only a request's first key, overwrote records when full, and kept none for votes. In a profile of `5826373` with saturated loops, the witnesses' own functions and their tables had 0.8% of the
  eight cores' samples, which is 1.5% of the loops'. That bounds a further gain, apart from their share of prefetches and copies.
- **A cell** is 40 bytes and holds short names and values. That saved memory, and by itself no time. `CellCache::get_record` and the searches of cells have about 5% of the loops' samples in that profile, and all prefetches 13%.

## Not built

- **Applying each entry once.** A leader adds versions when it executes, and writes the cells when it commits. Writing them at once needs an undo log
  that loads, freezes, write-backs and a loss of the leadership would all have to respect. By the profile, about 0.13 µs is left to gain.
- **No completions for causal writes.** A retry would have to search the log. Completions now take about 0.2 µs, where they took 0.75.
- **A second evaluator for simple requests.** No function of the evaluator has more than 30 ns per operation.

What remains is flat: of 3.9 µs outside socket calls, prefetches take 0.5, copies 0.25, and no other function 0.1.
