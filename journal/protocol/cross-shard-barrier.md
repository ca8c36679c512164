# The cost of the cross-shard barrier

## Problem

A session's causal write must commit before the session writes to another shard (R4). A write that
directly follows one to another shard takes three round trips and a sync instead of one round trip:
the flush request, the replication, and the write.

## Options

| Option | Result |
|---|---|
| Barrier on demand | Chosen. |
| Eager flush: the client sends a flush behind any write that had to pass a barrier | Built in 449245c, removed in d6db20e. Replication overlaps the write's reply, so the next barrier is one round trip shorter. No rule changes. |
| No barrier (`--mutation R4_skip_barrier`) | The lower bound. It breaks P3: the first shard's leader crashes with the write unreplicated, and the later write on the second shard survives, so the loss is no suffix. Seed 2 failed with `loss_report`. `HoldsWriteToSecondShardBehindUnsyncedWrite` holds that schedule. |
| The second shard's leader waits for the first shard's commit | Not built. On paper it saves half a round trip on its own, and needs links and failure handling between all pairs of leaders. |

All figures are simulated, from one seed: `tandemkv-latency-model --workload hop --rate R`, 5 nodes,
16 shards, a 0.2 ms sync. An action is four causal writes in a row to random shards, as in
`shard_hopping.toml`, and needs 2.8 barriers. Each cell is the action's p50 in ms, and then the frames
between nodes and the syncs per action.

| Round trip | Actions/s | No barrier | On demand | Eager flush |
|---|---|---|---|---|
| 2 ms | 100 | 8.18; 43.4; 12.3 | 20.91; 46.3; 17.3 | 16.87; 49.1; 19.2 |
| 2 ms | 2,500 | 8.18; 9.7; 1.7 | 18.96; 14.7; 5.2 | 15.94; 26.8; 7.8 |
| 2 ms | 25,000 | 8.18; 1.2; 0.19 | 18.01; 2.8; 0.68 | 15.40; 14.6; 0.93 |
| 0.1 ms | 100 | 0.58; 42.7; 10.8 | 1.98; 47.3; 18.2 | 1.69; 49.6; 19.4 |
| 0.1 ms | 2,500 | 0.58; 10.0; 1.7 | 2.34; 25.5; 8.0 | 2.09; 32.3; 8.5 |
| 0.1 ms | 25,000 | 0.58; 1.2; 0.19 | 2.24; 10.9; 0.92 | 2.03; 16.5; 0.93 |

The eager flush also adds 2.8 client frames per action.

`--workload game --rate 20000` approximates the main mix: 0.45 actions/s per session, of which 9% write
to another record than the session's own. Only 0.02% to 0.03% of its actions met a barrier, because a
commit is normally known long before the session's next write. The p50 and p99 of its causal reads and
writes were within 8 µs of each other under all three designs.

## Decision

The barrier stays on demand. The eager flush shortens the worst workload by 9% to 19% and gains nothing
on the main mix. At 25,000 actions/s it sends 1.5 to 5.1 times the frames between nodes, whose CPU
cost the model leaves out. An application that writes in a row should keep those records in one shard.

## Wrong guess

The eager flush looked almost free, since the barrier would request the same flush one round trip
later. Under load that request often finds its entry already sent by another session's flush or by the
batch window, and so costs no replication round. The eager flush never does.

## Reasons for the rules

- **R4** Shards fail over independently, so the later write could survive the loss of the earlier one (P3).
