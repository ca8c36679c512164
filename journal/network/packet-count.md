# What a datagram costs, and how many an operation needs

Model-labelled. The dense shape on twelve cores of a shared AMD EPYC VM, whose other cores were compiling.

## Problem

At 150,000 operations/s, UDP's system calls took 9.5 of the loops' 23 µs per operation: 6.6 µs for each of 1.44 exchanges.

## The roofline

An echo server with the same socket options and packet sizes, 50,000 requests/s from three other cores, and an iteration every 50 µs (2.8 packets). The variants alternated every 30 ms within a run.
The figures are µs per exchange, in three runs on different cores. The probe is not in the repository.

| Server | epoll | Receive | Send | Sum |
|---|---|---|---|---|
| epoll, `recvmmsg`, `sendmmsg` | 0.34 to 0.37 | 0.97 to 1.07 | 4.76; 5.26; 4.80 | 6.09; 6.69; 6.11 |
| Without epoll | 0 | 1.00 to 1.16 | 4.79; 5.30; 4.81 | 5.80; 6.47; 5.82 |
| `sendto` for each reply | 0.34 to 0.39 | 0.95 to 1.07 | 4.80; 5.29; 4.81 | 6.10; 6.75; 6.10 |
| **A second socket sends (chosen)** | 0.34 to 0.38 | 0.95 to 1.06 | 4.53; 4.93; 4.55 | 5.84; 6.36; 5.84 |

With 50 packets per iteration, the first row fell only from 5.6 to 5.2 in another run, and its send not at all. **So the nodes were already at the roofline per packet, and larger batches cannot help.** On loopback, 40% of a send is the client's receive path.

The second socket is in no epoll set, and no other core writes to it. It is bound with `SO_REUSEADDR`, which is cleared again, and connected to its own address, so the kernel never delivers to it.
`SO_REUSEPORT` with a steering program was as fast, but the kernel renumbers its group when a socket closes. A node on a wildcard address keeps one socket, since it has no address of its own to connect to.

## The packets

150,000 packets of `peak_recipes.toml` were captured and classified by their frames. The capture stalled the generator, so the shares are rough. They are per operation.

| From the client | | From the node | |
|---|---|---|---|
| Causal requests | 0.97 | Their replies | 1.00 |
| Prepares, witness records, probes | 0.25 | Their first replies | 0.27 |
| Decisions | 0.07 | Replies after a commit | 0.15 |
| Discards | **0.07** | Only an acknowledgement, mostly of those | **0.05** |
| Only an acknowledgement | **0.07** | Only commit notices | **0.09** |

| Waste | Cause | Change |
|---|---|---|
| Notices | They were to share the packet of a reply, but also left for a witness record, whose reply follows a sync. That packet acknowledged the request, so the reply needed a timer and an acknowledgement (M4) | They accompany only causal replies |
| Discards | A request without a reply takes two packets | The client holds it for its next request to that node, for up to 200 ms. The transport's timed output would not do: a waiting batch defers the wake-ups of the I/O thread |
| A prepare's second reply | It was sent at the commit, although the decision had shown that the client has the vote | It waits for the decision's reply |

None changes when an entry is replicated, so failover times and the lost causal writes stay the same. A client that sends a node one request a second gains nothing from the second change.

The nodes' datagrams per operation fell from 1.44 to 1.35 with `peak.toml`, and from 1.59 to 1.43 with `peak_recipes.toml`. With the second socket, the time in UDP's system calls fell by 7% and 9%
([the runs](../measurement/where-the-time-goes.md#the-dense-shape-on-one-machine-near-saturation)). The notices and discards alone gave 1.36 in one run of `peak.toml`; the three were not timed apart.
In one cluster with both builds, the second socket lowered the ratio of sending to receiving time by 3%, which is within the nodes' spread.

Between the nodes, 150,000 operations/s take 16,000 packets/s: 8,400 with entries, of which 5,000 are the batch windows', 3,400 replies, 2,700 ACKs and 1,000 window replies. Only the last are avoidable, for an estimated 0.1 µs per operation.

## With TLS

One profile, disturbed by compilers, had about 2.5 µs per operation more. 1.6 were in libcrypto, and 0.25 a cache miss on the stream's keys, which are now prefetched; that was not timed again.
Each second, `Credentials` also started a thread that inherited the loop's core, and ran for about 0.3 ms. It [also caused page faults](../bugs/network/credential-poll-page-faults.md), and one thread now serves all polls.

## Not built

| Option | Estimated gain, µs per operation | Why not |
|---|---|---|
| No second reply after a fast one, unless the client asks | 0.3 | With two silent witnesses, a write would wait for a timer and a round trip instead of the batch window. The strong p99 is the nearer limit |
| Three witnesses and two probes | 0.5 | Every slow disk would then delay a write (S8) |
| One segmented send for all clients of a socket | | Only the generator's clients share sockets |
| Skipping epoll while packets keep arriving | 0.4 at 150,000/s | It is per iteration, and so falls to nothing as the loop saturates |
