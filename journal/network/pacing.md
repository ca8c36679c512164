# Spacing iterations and WAL writes

## Problem

At 100,000 operations/s of the main job, an operation cost 45 µs, against 9 µs at saturation. A loop with spare time handled each
packet by itself, polled in between, and started a WAL write as soon as the last one had ended.

## Options

5 pinned nodes on one 8-core VM, 400 shards, 100,000 operations/s for 8 s, one run each. The second row also has
[one reply per link](pair-replication.md). Costs are µs per operation.

| | Loops, user | Loops, kernel | WAL threads | Causal p50, µs | Median of the 100 ms causal p99, µs |
|---|---|---|---|---|---|
| Before | 22.0 | 17.0 | 6.1 | 259 | 4,863 |
| One iteration per 200 µs, one WAL write per 600 µs (chosen) | 17.3 | 11.0 | 5.6 | 395 | 1,087 |
| That, with submissions every 200 µs | 16.4 | 10.8 | 5.8 | 527 | 1,407 |

Unpinned on six cores, the pacing alone took the loops from 32.5 to 28.9 µs and the WAL threads from 6.8 to 5.7. One write per 1 ms saved
0.7 µs more and raised the strong p50 from 2.2 to 2.6 ms. A trade needs up to three syncs in sequence, so that was not taken.

The pause is a plain sleep and not a wait in epoll, so senders and the WAL thread do not have to wake the loop.

## Closed loops

A pause lowers the throughput of a program that waits for each reply: one blocking thread would get 5,000 replies a second from a node.
Three ways to tell such a program from independent arrivals were considered and dropped before they were built:

- **The batch size.** Four requests per pause look the same from four blocking threads and from 20,000 independent requests a second.
- **Arrival times within the pause.** A closed loop passes through several nodes, whose pauses spread its arrivals evenly.
- **A recent reply on the same session.** It misses a thread that walks over many sessions. It was later [added as a second rule](../clients/client-batching.md).

Only the client can tell: in a closed loop its unanswered requests return to the same peak and stay there. It then sends a notice, and one
such client suspends a node's pacing. That costs only CPU time that was spare. Strictly periodic arrivals also count as a closed
loop, which the first version of the scenario test showed.

## What did not help

- TCP Reno in place of BBR: 28.8 against 28.9 µs.
- mimalloc's `large_os_pages`, at 200,000 operations/s: 18.4 and 18.7 against 18.5 and 18.9 µs.

## What remains

The target of 25 µs was missed. The same code costs 17 µs of user time at this rate and 7 µs at 300,000/s, because each
visit to a shard finds it outside the CPU cache and serves about one entry. Of a loop's time, 18% is `send`, 8% is the TCP acknowledgements
that `recv` sends on links that carry data one way, 8% is sleeping and waking, and 7% is the timers of 400 replicas.
One connection per pair of nodes would let data carry those acknowledgements; it was not built.

## The interval

`single_record.toml` at 100,000 operations/s, 5 nodes and 16 shards on six cores, with the client's batching, four runs of 4 s each:

| `pacing_interval` | Operations per core-second | Causal p50, µs | Causal p99, µs | Strong p50, µs |
|---|---|---|---|---|
| 0 | 30,500 to 33,800 | 201 to 241 | 615 to 1,327 | 863 to 951 |
| 100 µs | 33,200 to 36,900 | 279 to 331 | 943 to 1,087 | 1,183 to 1,263 |
| 200 µs (chosen) | 37,200 to 41,300 | 339 to 371 | 863 to 1,359 | 1,183 to 1,423 |

The pause was suspected of causing the p99. It moves the median only.
