# Slowing a writer that outruns the checkpoints

## Problem

With the defaults, `peak.toml` at 200,000 operations/s failed for its first 7 s after the load, mostly with `backlog`. Beside an importer, a player's writes stopped for up to a second at a time.
One flag stopped all of a node's writes, and a node's dirty bytes fell from 680 to 315 MB while it stayed set. The cause was the estimate of a replay's memory:
it was released only when a *whole* checkpoint ended, although recovery skips each shard whose metadata is stored.

## Design

[B8](../../docs/flow-control-rules.md#backlog) has the rule. The estimate is now kept and released per replica, and counts down with each durable batch.

| Option for the rate | Verdict |
|---|---|
| The measured speed of the store, times a factor | Not built. Memory per entry byte varies too much between loads, and a stalled store has no speed |
| The free room, divided by the time to the next release | Not built. By calculation, the rate dips to a fifth of its mean before each release |
| A curve from infinity to 0, by the free room alone | Chosen. It has no state, and settles at the store's speed |

## Results

An 8-core VM that also ran the generator. Every run is listed. The builds changed between runs, so only some alternate.

| Five nodes, 16 shards, 200,000/s for 20 s after the load | Failed operations |
|---|---|
| 0.2.0 | 392,277; 327,215 |
| Release per replica, and the write rate | 0; 0; 0. With a node stopped silently: 12 `rolled_back`, and an outage of 514 ms |
| With a store that [yields](even-checkpoints.md) to the WAL | 159,260; 151,214; 0 |
| With the three changes of the last item below | 0 in six runs. Five had strong requests that took 0.9 to 1.7 s while the backlog was low, which is not explained |

| Three nodes of 512 MiB and two shards. A player group's 2,000 writes/s beside an import of 3 GB | Causal p99; maximum, ms |
|---|---|
| 0.2.0 | 680; 912 |
| A rate over the last quarter of the limit | 129; 303 |
| Over the last 3/8, following the unreleased estimate too. The table store changed as well | 46; 364 |
| Followers stop at 0.9 of the limit | 6.0; 147, then 4.7; 159, and 2.6; 180 |

The import ran at 75 MB/s in 0.2.0, and at 75 to 100 MB/s afterwards. The remaining maxima are not explained.

## What failed

- **A limit that also held between checkpoints.** A sliced write to a record above the limit made it dirty, was stopped, and began again for ever (2 of 3,000 simulator seeds).
- **One limit for both roles.** Leaders do not wait for a minority, so they filled the slowest node, which then stopped the shards that it led.
- **Counting a successor's cells and its entries.** A replay needs one or the other, and the sum halved the room.
- **A paced checkpoint while writers were limited.** Each could wait for the other.
- **Lifting the limit at once** admitted the whole queue before any of it was dirty. Pending entries now count against the cache.
- **Two runs refused writes again** once the store yielded. Both had a sync p99 of 15 to 20 ms and 1.6 GB of WAL per node, on a disk of 24 GB, and their refusal reason
  was not recorded. Three possible causes were removed together: the store no longer yields on a small disk, segments are not filled while checkpoints are behind,
  and dirty memory limits writers only from 7/8 of the cache. Which of them mattered is not known.

## Snapshots

A sender used to stop reading until the store had every cell that it had forwarded. It now holds back those cells instead. Rebuilding 1.2 GB on nodes of 512 MiB beside 9 MB/s of writes
took 10.3 s instead of 13.9 s, in one run each. The first version forgot the batch that was open when the transfer began, and no seed caught that; a scenario now does.
