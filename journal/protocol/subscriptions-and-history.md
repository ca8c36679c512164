# Subscriptions and history

Chat, mail and login takeover had to poll, and nothing recorded past writes. These options were compared by reasoning. Reading the history has not been timed.

| Option | Verdict |
|---|---|
| A queue per subscriber on the node | A second copy of the log, which a failover loses |
| A gap notice at every failover | Each routine transfer of the leadership would make all subscribers read again |
| A stream is an index into the log, of which members keep a few seconds | Chosen. It serves both slow subscribers and failovers |
| History as records in the store | Survives moves, but doubles the cost of every write |
| History as retained WAL, with a time per batch | Chosen. A query for one key reads the WAL of all shards of a node |

## When a subscribed write commits

A causal write waits up to 4 ms for its batch window, and the followers' answers wait again. Z8 replicates a write to a subscribed key at once.
One run each of 8 s, on a machine with other load, at 180,000 operations/s of `peak_subscribed.toml` or the equivalent 200,000 of `peak.toml`:

| | Delivery less a flush, p50 | The same at p99 | Event loops | The loops at twice the rate |
|---|---|---|---|---|
| Polling | | | 4.00 cores | 4.29 cores |
| In the batch window (`5898a1b`) | 2.3 ms | 5.5 ms | 4.07 | 4.09 |
| At once (`ff7a93d`; this run used a prototype) | 0.2 ms | Below 0, in a disk stall | 4.48 | 4.07 |

The second was kept: it meets the goal of one commit plus 2 ms, and a busy node batches its flushes anyway. The [final runs](../measurement/feature-figures.md#subscriptions) miss the goal of less CPU than polling.
Those loops are nearly saturated and batch more under more work, so their CPU time says little about capacity. `ChangePublisher` itself had 1.5% of the servers' samples in a profile.

The two loads are not the same service. With both the subscribers and the messages on Zipf 0.9, a message has about 12,400 subscribers, and a player polls five messages every 22 s.
By calculation, 2,000 clients would need about 800 notices per message, or 60 million per second at the peak. That needs relays between the leaders and the game servers, or smaller channels.

## Cost when unused

`peak.toml` at 300,000 operations/s with the options of the final runs, three alternating runs of 8 s. `26fb05f` precedes collections, subscriptions and the history. `b5fca35` also has all other work since.

| | Event loops, µs/operation | All threads | Causal p99, ms | Strong p50, ms | Strong p99, ms |
|---|---|---|---|---|---|
| `26fb05f` | 15.9 to 16.2 | 17.4 to 21.7 | 1.2 to 2.5 | 3.3 to 4.7 | 25 to 291 |
| `b5fca35` | 15.9 to 16.1 | 18.8 to 19.2 | 1.6 to 2.2 | 10.0 to 10.6 | 48 to 126 |

The loops were about 96% busy, so equal CPU time is weak evidence, and two runs of `26fb05f` had no checkpoint in their window.
**The higher strong p50 is unexplained.** The guess was the history, which delays the reuse of WAL segments. On another, shared machine, `2fc1e02` had a strong p50 of 2.6, 2.7 and 4.9 ms with it,
and 3.5 and 7.9 ms with `history_bytes = 0`, so that guess was not confirmed. The disk wrote 2,740 to 2,930 bytes per operation with it, and 2,710 to 2,760 without.

It did not repeat in four alternating runs of 25 s at 120,000 operations/s, on six cores of an 8-core VM:

| | Event loops, µs/operation | All threads | Causal p99, ms | Strong p50, ms | Strong p99, ms | Disk bytes per operation |
|---|---|---|---|---|---|---|
| `26fb05f` | 24.5 to 25.5 | 32.6 to 34.2 | 2.7 to 5.1 | 2.1 to 2.9 | 8.6 to 13.6 | 1,600 to 1,750 |
| `3663b66` | 23.7 to 26.0 | 32.1 to 35.4 | 3.2 to 5.1 | 1.9 to 2.8 | 8.7 to 12.8 | 2,190 to 2,270 |

A busy 32-vCPU host then ran 200,000 operations/s on 8 cores for 30 s, with ten generator threads. Each pair of rows alternated. Latency follows the stolen time, and the history has no visible effect on it.
At equal stolen time, the strong p99 is still somewhat above `26fb05f`'s. That build also predates the [change to the store's pause](../storage/disk-stalls.md#the-pause-that-stalled-the-checkpoints), and these runs do not separate the two.

| | Event loops, µs/operation | Strong p50, ms | Strong p99, ms | Stolen cores |
|---|---|---|---|---|
| `26fb05f` | 23.2; 24.2; 24.3 | 6.3; 3.6; 3.2 | 28; 13; 12 | 2.1; 0.5; 0.2 |
| `802277c` | 23.6; 23.9; 24.3 | 6.1; 4.9; 2.9 | 30; 23; 21 | 2.0; 1.2; 0.6 |
| `802277c` again | 24.0; 24.3; 24.4 | 5.6; 3.5; 3.4 | 25; 17; 17 | 1.4; 0.4; 0.4 |
| With `history_bytes = 0` | 23.1; 23.9; 24.5 | 8.3; 5.8; 3.2 | 39; 34; 15 | 2.8; 1.4; 0.2 |

Six runs there at 300,000/s were void: four generator threads were saturated, and up to 1.8 s late. Both builds failed operations in two of their three.

## Wrong guesses

- Expiry seemed to need no work. The background scan sees only checkpointed deadlines, so a 100 ms time to live was not notified within 20 simulated seconds (Z7).
- The effects of a record's deletion equalled those of deleting its fields, and needed a marker.
- An unknown tag of a field was described as bytes, so the first sets were notified with their header as a value.
- The first description of collections was checked by reading, and a second reading found three faults. A test now applies the notified changes of 12,000 random requests to a copy, and compares it with the model.
- A cursor did not store its filter, so continuing with another prefix silently skipped writes.

## Reasons for the rules

- **Z1, Y1** A pending entry can be lost, and the WAL also has replaced entries.
- **Z2, Z5** A later read must be at least as new, and see the causes of a notified write (P2).
- **Z3** One entry has a notice per key, and a connection can fail between them. A restarted member has no earlier entries in memory.
- **Z4** A delayed update would replace the keys of a later one.
- **Z6** A slow subscriber must take bounded memory.
- **Z7** The background scan finds a deadline only after a checkpoint.
- **Z8** Its notice would otherwise wait for up to two batch windows.
- **Y2, Y3** A snapshot skips entries on some replicas only. The one that has them may just have restarted or left a conflict.
- **Y4** A search by time would skip a write whose stamp is early, and report no gap.
- **Y5** An acknowledged transaction has no effects in the log before its decision, and a replay can give a write a later index.
- **Y6** A deposed leader lacks the writes that its successor has acknowledged.
