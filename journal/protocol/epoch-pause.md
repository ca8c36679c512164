# The pause that an election causes on other shards

## Problem

Each election raises the epoch, and clients carry it to every shard. A leader admits such a request
only after a quorum has persisted that epoch (E2). One crash thus adds a round trip and a sync to
causal requests on shards whose leaders are healthy.

## Options

- **On demand** (`confirm_epochs_ahead = false`): the first request with the epoch starts the confirmation.
- **Ahead**: a node that sees a higher epoch sends heartbeats at once, and its leaders confirm the
  epoch while the election's winner still commits its view.

All figures are simulated, with a 0.2 ms sync. One node crashes under 100,000 causal writes/s from 8
clients. The table counts the writes of the next 100 ms to shards whose leader survived, over seeds 1
to 3. A write is delayed if it takes 150 µs more than the median.

```sh
tandemkv-latency-model --workload write --rate 100000 --duration-ms 100 --crash-node \
  --confirm-epochs-ahead false --round-trip-us 2000 --extra-node-count 20 --shard-count 64 --seed 1
```

| Nodes, shards | Round trip | Writes | Delayed, on demand | Delayed, ahead | Maximum, on demand | Maximum, ahead |
|---|---|---|---|---|---|---|
| 5, 16 | 2 ms | about 7,500 | 79 to 130 | 0 | 4.65 ms | 2.16 ms |
| 5, 16 | 0.1 ms | about 7,500 | 21 to 26 | 0 | 0.85 ms | 0.28 ms |
| 25, 64 | 2 ms | about 9,500 | 160 to 202 | 70 to 104 | 4.70 ms | 4.66 ms |
| 25, 64 | 0.1 ms | about 9,500 | 78 to 83 | 13 to 22 | 0.88 ms | 0.77 ms |

Over those 100 ms, confirming ahead sent 0.3% to 1.7% more frames between nodes at a 2 ms round trip,
and made 2% to 7% fewer syncs. Writes to the crashed node's own shards took up to 30 ms either way.

## Decision

Ahead is the default. The setting stays, and the simulator runs half of its seeds on demand, where
E2 alone has to stop a deposed leader.

## Wrong guesses

- Confirming ahead was expected to remove the pause at any size. On 25 nodes it removes only half of
  the delayed writes at a 2 ms round trip, and leaves the maximum. The likely cause, which was not
  isolated: heartbeats pass only between nodes that share a shard, so the epoch needs several hops,
  while a client needs one. Expect little gain on hundreds of nodes.
- The pause was feared to be large. It is one round trip and one sync, for at most 2.2% of the writes
  in the 100 ms after a crash.

## Reasons for the rules

- **E1** The epoch carries the knowledge of an election along every causal path, without a term per shard in each request.
- **E2** A deposed leader cannot reach that quorum, so it answers no session that follows its successor (P2).
- **E3** The new epoch must exceed all that the old leader could have confirmed.
- **E4** The importing client must be refused by the same deposed leaders, and cannot report the exporter's losses.
