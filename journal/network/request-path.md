# The cost of a single request in the event loop

## Problem

With 2,000 clients, a request arrives alone, and an operation took 15 to 20 µs of user time in the loops of five nodes, beside about 30 in the kernel.
With 200 nodes, an operation took 23% more CPU time than in 0.2.0. On 100 separate machines, packets were the limit, and most were between nodes.

## Method

Twelve cores of a shared AMD EPYC VM, whose other cores were compiling. It has no hardware counters, so cache misses are inferred from samples on loads.
Absolute times varied by a third between runs, so the builds ran **in one cluster at once**: each node had one build, the assignment rotated between runs of 6 s, and
a ratio is the build's factor in a least-squares fit of run, node and build to `perf` samples at 10 kHz. The residuals are about 1.5%. The shape is the dense one,
at 65,000 or 80,000 operations/s on tmpfs with 250 µs per WAL write, and without polling. The harness is not in the repository.

| µs of user time per operation at the start, one profile | Dense, 80,000/s | Reference, 250,000/s |
|---|---|---|
| All | 16.1 | 11.3 |
| Finding a connection's state, and its commit notices | 2.6 | 0.1 |
| Decoding and validating requests | 0.6 | 0.5 |
| Prefetches for requests | 1.4 | 0.8 |
| Leaders; witnesses | 2.6; 0.7 | 2.4; 0.7 |
| Followers: receiving; applying | 0.6; 1.6 | 1.0; 1.4 |
| Leaders: replies of followers, and applying | 0.9 | 1.3 |
| Flushes; ticks; checkpoints | 0.3; 0.3; 0.4 | 0.4; 0.4; 0.5 |

## Changes

| Change, alone | User time | Loop time |
|---|---|---|
| Huge pages for the first heap segments | 0.96 | 0.99 |
| The state of connections in arrays by slot (`ConnectionMap`); by division, from 0.90 and 0.96 with the row above | 0.93 | 0.97 |
| Small tables of locks and witness records without an index (with the shorter timer slices) | 0.96 | 0.99 |
| Prefetching the connections of all events of an `epoll_pwait2`, for TCP | 0.95 | 1.00, so no gain in the whole loop is shown |

- **Huge pages.** The heap reserve began at 64 MiB of data, so the replicas and connections, which every request uses, stayed in pages of 4 KiB. The reserve now begins at 8 MiB,
  and first collapses the loop's segments. mimalloc's `large_os_pages` had 0.95, but gives huge pages to every thread of every node, and took 30 MiB more than the start.
  [An earlier trial](lean-leader.md#not-chosen) of it gained nothing, with ten clients and batches.
- **Connections.** Two node-based hash maps cost three dependent misses each, and a commit notice a fourth. Each is now one cache line, and that of the notices is prefetched.
- **Footprints.** A B-tree allocates and frees its root whenever a table passes through empty, which a table of three records does all the time. Up to 16 small items are now searched
  linearly, behind a filter of 64 bits. A follower never searches its locks, so it no longer decodes them.
- **The tick** runs 8 replicas per iteration instead of 40, and more when iterations are long. A prototype with 6 had cut the reference shape's causal p99 at 260,000/s from
  0.70 to 1.22 ms to 0.57 to 0.73, without a gain in capacity. A fixed 8 would need half a second for 400 replicas under overload.

## Packets between nodes

40 nodes and 80 shards on one machine, with 100 clients and an MTU of 1,500. A node has 4 links to the peers of its shards, and 18.6 that only compare clocks.
The counts are from `ss`, per node and second.

| `peak.toml`, 250 operations/s per node; two runs | Clock links: data; ACKs | Shard links: data; ACKs | Packets per operation | µs per operation |
|---|---|---|---|---|
| Before | 435; 434 | 858; 826 | 14.8 | 564; 501 |
| Clock links have the heartbeats of an idle node | 174; 173 | 860; 829 | 12.8 | 491; 452 |
| One connection per link, and mutual choices of clock peers; one run | | | 9.6 | 493 |

| 1,125 operations/s per node; one run each | Packets per operation | µs per operation | Idle node: packets/s; links |
|---|---|---|---|
| Before the last row | 5.76 | 145 | 444; 22.8 |
| With it | 4.88 | 148 | 269; 18.2 |

0.2.0 was not run, so these show where the packets were, and not that its CPU time is reached again. With `peak_recipes.toml`, the rounds of X7 made 4,200 packets/s on the clock links,
which [anchors](../../docs/rules/time.md) address. The second row's CPU time also has the change of the footprints, which is below 1 µs. An idle node already sends only every 100 ms, so no timeout changes, and an older peer needs nothing new.
A longer interval would shorten the pause that takes most of a node's links down, and with it its leaderships (H3).

**One connection.** Linux acknowledged nearly every packet of a one-way link with one of its own. Both nodes still open a connection, so the handshake, the authentication and the
detection of a closed connection are unchanged. While the link is up, the node with the higher id sends on the connection that it has accepted. On the connections of the shards' links, the
ACKs that the opener received fell from 0.83 to 0.20 per sent packet. CPU time did not fall, as in [the first trial](small-nodes.md); the gain is for machines that packets limit.

- A node's outbound connection may lead to another process than the one whose Hello it has, so the heartbeats on it name their boot. A second Hello would do, but the simulator's links lose frames.
- The change of connection can reorder frames. Only the settings notice relied on their order, and it is repeated.
- A link that came up below cluster version 4 changes its connection at the rise, and stays up. At first it kept two until it next went down, which after an upgrade or a creation is rare.
- The idle connection [failed after one lost packet](../bugs/availability/lost-keepalive-probe-ends-link.md), and the shared one could deliver
  [a fragment of a crashed process](../bugs/availability/late-fragment-blocks-link.md), or [stall for good](../bugs/availability/stalled-shared-connection.md).

**Mutual choices.** Each node chose 10 clock peers and was chosen by about 9 others. With a symmetric hash it has 14 such links instead of 19.

In two pairs of runs of the dense shape at 40,000/s, the strong p50 was 687 and 583 µs with it, against 703 and 607, so the later ACKs delayed no commit there. Those builds also differ by unrelated changes.

What remains at the deployment's rate is about 1.3 packets per operation on the shards' links, which is one per link and batch window. Only a longer window, which loses more causal writes
in a failover, or followers outside the majority that get fewer batches, which hold witness records longer, would lower that. Neither was built.

## The build

A profile of the dense shape with link-time optimization gave **0.88 of the user time and 0.96 of the loop time**, more than the 5% of [the first trial](lean-leader.md): a request that
runs alone presumably finds the instruction cache cold. `make optimized` builds that with a lighter training, and had 0.88 and 0.98 after the changes above. A committed profile was rejected, since GCC's names a compiler version and the exact control flow of each function.

It is now the program of the packages. Three alternating rounds of `--quick` runs on an idle VM gave these µs of the loops' user time per operation, with `peak.toml` at 175,000/s beside `peak_recipes.toml` at 150,000/s:

| Build of `c38b743f`, before its rebase | `peak.toml` | `peak_recipes.toml` |
|---|---|---|
| `-O2` | 12.2; 12.2; 12.0 | 15.9; 16.1; 15.8 |
| With link-time optimization alone | 12.0; 11.6; 11.6 | 15.7; 15.6; 15.5 |
| **With a profile too (chosen)** | 10.2; 10.2; 10.3 | 13.8; 13.8; 14.0 |

It adds three minutes on 32 cores, and 40 core-minutes, so `make` and CI do not build it. The script instead runs audited traffic on the result, and 230 process tests of the gateway, erasure, history and certificates passed on it once.
The training has no gateway, TLS or snapshot. Their own functions are compiled as usual, and were not timed.

## Long iterations

In a trace of the dense shape at 70,000/s, iterations above 400 µs that followed a short one took 7% of the time. Nearly all their extra samples were in the kernel's timers for the
clients' delayed ACKs, which loopback runs on the server's core. The longest ones had few samples, so the host had taken the core. No user function was overrepresented.

With datagrams, at 110,000/s on five cores, such iterations took 2.8% of the time. One function stood out, with 3.4% of their samples against 0.1% of all: a checkpoint encodes a shard's
client table in one step. The figures are µs per table in a microbenchmark, three alternating runs, with equal output.

| | 2,000 clients | 20,000 clients |
|---|---|---|
| Sort the ids, then encode | 276; 313; 276 | 6,090; 6,690; 5,080 |
| The same with a prefetch | 253; 242; 246 | 3,200; 2,620; 2,410 |
| Encode in the order of the slots, then distribute by creation time (chosen) | 181; 183; 182 | 2,120; 1,910; 1,980 |

2 ms per shard and checkpoint remain with 20,000 clients. A copy of the table that another thread encodes would leave the copy, an estimated tenth of that.

## Distance to the roofline

In that run with datagrams, the loops took 32 µs per operation: 12 in user code and 20 in the kernel, of which 5.6 were context switches and wake-ups that a saturated loop partly saves. All threads took 39, against
a target of 24. An echo server on UDP takes 4.5 µs per request when saturated, and an operation is 1.35 requests, so the floor is about 6.
The user time is flat: the requests' prefetches have 1.2 µs, copies 0.5, and no other function more than 0.25. Every write is still applied to six client tables, and checksummed on receipt and on application.
Removing a large part needs followers that keep only the log, not more tuning.

## Not built

- **Slices of a link's input.** A leader's batch is 7 to 10 KB in both shapes, and clients are already read between links.
- **Delayed ACKs on the receiving side of a one-way link.** With no data in return, a sender whose congestion window is 4 packets could wait 40 ms for them.
- **Heartbeats at the same instants on all nodes**, which would share a wake-up. Nodes on one machine would all be busy at once.
- **Fewer reads of the clock.** All of them take 0.15 µs per operation.
