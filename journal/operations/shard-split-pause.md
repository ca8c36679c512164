# The pause of a split

The moved keys are unavailable from the split entry until the child has a leader ([design](shard-split.md)). The target was 50 ms for a shard of 7.5 GB under load, without a copy of its data.
In the first version the child waited for an urgent checkpoint of all shards, and then for the 20 ms ticks of its followers and of its election. That version was never timed on real processes.

| Step of the pause | What shortens it |
|---|---|
| A follower applies the entry | It normally waits for 32 entries or a tick. For 200 ms after a round, it applies in each iteration |
| The parent's write-back | Rounds before the entry leave only the last few milliseconds of writes. The write-back of a marker (U5) does it, outside the checkpoint's order |
| The store's queue | The checkpoint pauses for the same 200 ms, unless something awaits it |
| The metadata | It joins the last batch of cells. The WAL's cursor stays, so no record is repeated, and an earlier capture of the running checkpoint is dropped |
| The election | The parent's leader skips the pre-vote. Its request usually arrives before the follower's batch is durable, so the follower keeps it |

These were built together, and not timed one by one. The first design also warmed the child from its parent's cache. That is not built: each record's first request loads it, and the figures include that.

## Measurements

`bench/scripts/time_split.py --splits 3 --rest-seconds 20 --cluster-set settings.memory_bytes=4GiB`, at commit `94392991`, on a quiet VM with 32 cores and one disk.
Three nodes hold one shard of 240,000 accounts, which gets 9,000 operations/s of `deployment.toml` from 100 clients. Each phase lasts 6 s, and each split halves shard 0. It is one run, and no request failed.

| Phase | Size of the shard | Longest causal request | Longest strong request | Written by one node, WAL included |
|---|---|---|---|---|
| Without a split | 7.5 GB | 6 ms | 11 ms | 332 MB |
| Split | 7.5 GB | 20 ms | 24 ms | 213 MB |
| Without | | 20 ms | 20 ms | 204 MB |
| Split | About 3.7 GB | 11 ms | 7 ms | 203 MB |
| Without | | 4 ms | 2 ms | 170 MB |
| Split | About 1.9 GB | 12 ms | 8 ms | 253 MB |

The stores had 7.68, 7.38 and 8.12 GB before, and 7.71, 7.64 and 8.13 GB afterwards. The page cache could hold them, so the child's first loads may be slower on a small machine.
On a machine that was busy compiling, splits of 1.9 GB had longest requests of 20, 31 and 23 ms.

With `--accounts 30000 --move`, three nodes were added after one split of 0.96 GB. The new nodes stored 0.45 GB per half. The two old nodes that kept one half were at 0.49 GB within 25 and 75 s, at the pace of merges.
A sole replica of 1.58 GB that gave away a quarter began to shrink after 20 s, and had 1.19 GB after 100 s.

Two runs followed a shard of 7.5 GB to the end, with `--move --rate 3000 --cluster-set settings.memory_bytes=1GiB` at `a6db2276`, on a VM with a load average of 50 to 95 on 32 cores:

| Stores, GB | Before | A new node | An old node that kept the child | Longest request in the split |
|---|---|---|---|---|
| Three replicas on tmpfs | 7.66, 7.86, 8.30 | 3.46 for the parent | 3.94 on both, within 90 and 391 s after the last move | 37 ms |
| `--nodes 1`, on the disk | 7.69 | 3.74 for the parent | 3.67 after 390 s | 80 ms |

The halves sum to 7.40 and 7.41 GB, which is the live data. The paced merges free about 11 MB/s. The third old node kept both halves and its 8.4 GB.
The 80 ms exceed the target. That run shared its cores and its disk with builds, and had no control.

The main job without a split is unchanged. In three alternating runs of 15 s (dense, 120,000 operations/s on 6 cores), `04c148e8` took 37.7, 36.9 and 37.1 µs of CPU time per operation, and `94392991` 37.3, 37.4 and 37.3.

## Growth

| Scenario of the fault suite | Result |
|---|---|
| `growth --rate 50000 --sessions 20000`: 200,000 sessions of `peak_recipes.toml` | 48 splits in 24 s, after a rolling upgrade under the same load. No failed request, and a full audit |
| `growth_under_faults --rate 2000` | 64 shards during 110 faults and 63 whole backups. The history of 363,590 requests passed |

A split takes about half a second, nearly all of it in the intent's spreading and the report, which each wait 100 ms or more.
