# Sorted sets, sets and lists

A top 10 of 500,000 fields took 149 ms. A rank must be logarithmic, an update must log few bytes, and a collection may exceed the cache.
Followers apply blind cell writes, and the store reads only forwards.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| An index in the leader's memory | A failover or an eviction would rebuild it in linear time |
| A cell per score and member, with counts above them | Twice the cells, and a descending range needs a reverse scan |
| A longer ring for lists | A removal from the middle moves elements, which changes their numbers |
| One counted B+ tree of cells for all three types | Needs only point loads. An update logs two leaves and the counts above them: under 2,000 bytes at 20,000 members |

Nodes are never merged, so a change cannot meet an uncached sibling. The cost is sparse leaves after many removals, which was not measured.
A request buffers its nodes, and logs each once. A descending field range probes names with forward loads: the last two pages of 40,000 cold fields cached 482 KB of 2.4 MB.
Deleting a field is limited to 65,536 items. Lifting that needs a stepwise removal per field, which only records have.

## Measurements with 8 GiB

`bench/scripts/time_leaderboard.py`, 10 million members, 1,000 sequential requests/s for random members, latency from the scheduled arrival, three runs, an 8-core VM.
TandemKV had three nodes of 8 GiB and causal requests. Valkey had no replica or persistence.

| p99 | Valkey | TandemKV | Then beside 20,000 operations/s of `peak.toml` |
|---|---|---|---|
| Update | 0.35 to 0.36 ms | 0.8 to 2.7 s | 0.1 to 1.2 s |
| Rank | 0.27 to 0.29 ms | 13 ms to 3.5 s | 1.6 to 5.2 ms |
| Top 100 | 0.36 to 0.40 ms | 1.5 to 1.6 ms | 0.39 to 0.58 ms |

**The goal of 1 ms was missed.** The seconds are queueing: a request took over 1 ms on average. The players' causal p99 was 0.8 to 1.5 times that of the preceding phase without the set, and none failed.
Peak resident memory was 1,381 MiB, against Valkey's 766 MiB.

The likely cause: the record, an estimated 900 MB, exceeds a quarter of the cache, so each checkpoint unloads it and random requests wait for several loads.
With 20 GiB, on a larger machine, [every p99 is under 0.5 ms](../measurement/feature-figures.md#leaderboard). Unloading only while the cache is full was not tried: a dirty record counts whole toward the next checkpoint.

Loading random scores, 500 per request, did not finish in 295 s; Valkey took 61 s. The leader spent 32% of its time in `CellList::find_lower_bound`, and 12% in `memcmp`.
Ascending scores took 89 s, and TandemKV's figures are of that set.

A descending read of a cold `append_element` list, and a backward `remove_elements`, took one load per element. All directions and lists now share `read_element_cell`,
and 2,000 elements take under 250 loads.

## Cost when unused

Decoding, evaluating and applying six usual requests took 15,266 instructions before, by Cachegrind, and 15,624 after, largely through lost inlining.
Inlining `read_prefix` and `read_header`, and building an element's name by single bytes, gives 15,083 together.

## Reasons for the rules

- **Q1** A rank depends on every item. S2, S5 and C3 then need only the header's versions, and no read sees half of a change to the tree.
