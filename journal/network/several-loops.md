# Several loops behind one connection per client

## Problem

A client batches per connection, so its packets grow with the number of nodes. At 400,000 operations/s, five saturated nodes send and receive 1.2 packets per
operation, and ten 2.3. A node with several event loops would add cores without adding connections.

## Options

| Design | Verdict |
|---|---|
| More processes of one loop each | Kept |
| A process runs one `Node` per loop, and the loop that accepted a connection forwards the others' frames | Built in 3244334, removed in 658a4aa |
| Separate I/O threads | Not built: every request crosses threads twice, where with two loops half of them do |
| One identity, WAL and link for all loops | Not built: every entry and acknowledgement would cross threads too. It would save syncs, which the runs below do not show |

In the prototype, each loop keeps its own WAL, store, memory budget and links, so the deterministic core is unchanged. A frame of 6 bytes selects the loop of the following frames,
in each direction. Loops exchange buffers at fixed points of an iteration, and make a system call only to wake a sleeping one. The owner of a connection holds its replies until
every loop has answered its part of the packet. It lacked backpressure between loops, TLS and a planned stop, which would only add cost.

## Result

`compare_loops.py` of the first commit, with `peak.toml` on a 32-vCPU VM and tmpfs. Five groups of loops hold one replica of each shard. Each loop has a core, and the other threads share four.
Three alternating runs of 5 s; every answer was right. CPU is in µs per operation, and latencies are in ms.

| Clients, operations/s, loops | Layout | CPU | Packets | Causal p50 | Causal p99 | Strong p99 |
|---|---|---|---|---|---|---|
| 12 that batch, 400,000, 5 | Processes | 13.7 to 14.4 | 1.1 to 1.3 | 0.36 to 0.48 | 1.4 to 1.5 | 6.0 to 7.0 |
| 12, 400,000, 10 | Processes | 26.4 to 28.5 | 2.2 to 2.3 | 0.24 to 0.28 | **0.70 to 0.86** | 3.4 to 4.1 |
| | Loops | 22.4 to 22.5 | 1.4 to 1.5 | 0.43 to 0.48 | 1.06 to 1.15 | 3.4 to 3.6 |
| 12, 900,000, 10 | Processes | 12.3 to 15.3 | 0.8 to 1.1 | 0.48 to 0.75 | 283; 2.7; 1.5 | 786; 17; 9.7 |
| | Loops | 11.2 to 11.9 | 0.5 to 0.6 | 0.76 to 1.1 | 4.4; 2.2; 2.8 | 12; 8.1; 10 |
| 12, 900,000, 15 | Processes | 18.1 to 18.7 | 1.4 to 1.6 | 0.52 to 0.66 | 1.3 to 2.2 | 7.6 to 9.7 |
| | Loops | 15.6 to 15.8 | 0.6 to 0.7 | 0.65 to 0.80 | 1.6 to 2.3 | 5.4 to 6.7 |
| 1,900, 90,000, 10 | Processes | 74 to 78 | 4.4 | 0.13 to 0.15 | **0.57 to 0.66** | 1.3 to 1.9 |
| | Loops | 79 to 81 | 4.0 | 0.18 to 0.22 | 0.70 to 1.02 | 1.7 to 2.3 |
| 1,900, 200,000, 10 | Processes | 48 to 50 | 3.9 | 0.26 to 0.62 | 4.9 to 29 | 5.2 to 28 |
| | Loops | 36 to 40 | 3.4 to 3.5 | 0.50 to 5.4 | 21 to 41 | 27 to 64 |

The run with 283 ms failed 738 operations, and no other run any. In the last two rows the generator was late too.

## Decision

One loop per process stays. Several loops save 8 to 22% of the CPU time with batching clients, and at the highest rate shorten the strong tail. But at both loads at which processes keep the
latency limits, they miss the causal one, and they keep the limits at no other. A forwarded request waits for three iterations instead of one. With thousands of clients it also costs up to two more
wake-ups and merges no request. Machines of one or two cores, which the deployment has, could not use a second loop at all.

A network that is limited by packets, with large machines and batching clients, might reverse this. It was not measured.

## Wrong guesses

- **More nodes add almost no capacity.** That came from eight nodes that shared cores. With a core each, five loops are saturated at 400,000/s and ten complete 900,000/s: a busier node gets larger batches.
- **Half of the packets would be half of the cost.** At 900,000/s they were a tenth of the loops' time.
- **Gathering the loops' replies matters.** Without it, ten loops at 900,000/s took 11.3 to 11.5 µs and 0.54 to 0.66 packets, since the batching rule already merges late replies. That variant was not run at 400,000/s.
