# A datagram path for clients

Model-labelled work. It revises [tcp-or-udp.md](tcp-or-udp.md). The rules are M1 to M9 in [datagrams.md](../../docs/rules/datagrams.md).

## Problem

With 2,000 clients an operation took 3.7 to 4.0 packets, of which 1.1 were TCP's pure ACKs of replies, and each connection has a socket, an epoll entry and
timers in the kernel. An echo server took 10.1 to 11.2 µs per exchange over TCP, and 6.9 to 7.7 over UDP with `recvmmsg` and `sendmmsg`. An incorrect prototype, without
retransmission or a duplicate filter, saved 26% of the saturated loops' time.

## Options

The node's time per exchange of 128 bytes over 5,000 connections, without sockets, in three runs:

| Candidate | µs | Heap per connection | Packets |
|---|---|---|---|
| TLS 1.3 over TCP | 6.9 to 7.4 | 13 KiB | 3 |
| DTLS 1.2, OpenSSL 3.0, which still needs a reliable layer | 4.6 to 6.1 | 35 to 53 KiB | 2 |
| QUIC, ngtcp2 0.12 | 12.0 to 12.9 | 98 KiB | 3, even with a `max_ack_delay` of 2 s |
| A thin stream, with AES-256-GCM on shared contexts | 2.2 to 2.5 | Below 1 KiB | 2 |

Requests as single datagrams with a filter by request id are unsound: a write gets `overloaded`, and a delayed copy then executes (R6). Several other rules need the order of a
connection's frames. So the path is a byte stream, and the `Transport` contract stays.

The stream replaces only the socket of a `TcpConnection`. A transport of its own would touch fewer cache lines, but would repeat the batching, the memory accounts and the limiter.
Falling back to TCP and moving to it also keep the connection's id this way.

## Where the first design was wrong

| It said | What was built, and why |
|---|---|
| Clusters without credentials run Noise with a constant secret | They use no cryptography. The keys served there only to make a replay fail, and a random id that the node draws for each Open does that too (M2). It saves 0.19 ms per handshake and the cipher per packet |
| One connection id, found in a hash table | Each side chooses its id, whose low bits are the index of its slot |
| Each packet has `sent_end`, the end of the sender's batch | The first packet of an exempt reply withholds the new acknowledgement instead (M5). Output with a timer needs neither |
| A node resends its reply when a request is repeated | It only acknowledges, and the client reports the gap (M6). No test could catch the removal of the resend, and after a stall of the node it repeated replies that had arrived |
| A full node answers `is_full` | It stays silent, and reports a gap when it reads again. The sender's timeouts are the probes |
| A busy client reconnects over TCP | A close looks like a failure of the node: calls become uncertain and subscriptions restart. The stream moves under the open connection (M9). The trigger is bytes, since small packets are cheaper over UDP at any rate |
| Reopen a stream after 2^23 packets | For the same reason, a cipher must derive its keys from the packet number |
| A window of 10 packets | 32. TCP's kernel acknowledges while a game is in its frame, but a stream waits for the next poll, so each further window of a 30 KB login would cost a frame |
| A node's send timeout applies to all output | Only if further output waits. A commit notice would otherwise close the connection of each client that pauses for 10 s |
| A crashed client's stream ends after an idle hour | A keepalive every 30 s finds it by ICMP, and keeps the entries of firewalls |
| Fall back after 1 to 3 s | After 300 ms. The client closes a connection that is silent for 2 s, so it would never have got there |
| A read limit per stream and iteration | None. All streams share one queue in the kernel, so only the window of 64 packets bounds one client's burst |

## Wrong guesses

- Packet numbers make the round trip of a retransmission unambiguous, so Karn's rule seemed needless. But a stalled receiver reads the original and the copy together, and the short sample
  ended the backoff: each exchange with a client that polls slowly had a retransmission.
- A window in bytes seemed equal to one in packets. But a leader that clients could not reach fitted 230 pings into its last packet of window. They arrived, so no client reported it,
  and the handover (H4) took 7.4 and 7.9 s where TCP took 1.0. No new bytes are now sent between a timeout and an acknowledgement.
- `std::ranges::copy` of GCC 12 copies bytes one by one. It took 1.3% of the nodes' time.
- A field after the map in `ClusterDescription` would be misread once the map grows. The setting travels among the map's settings instead.

## Measurements

Five nodes on tmpfs with 250 µs per WAL write, in runs of 15 s. Other cores of the machine were compiling, so every run missed the limits on the p99, and only the CPU times and
packet counts are firm. Each figure is of one run. "Busy cores" includes the kernel's work outside the threads. The clients of one generator thread share a UDP socket.

| Shape | Path | Loops, µs per operation | All threads | Busy cores | Packets per operation | Causal p50, µs |
|---|---|---|---|---|---|---|
| Dense, 90,000/s on 5 cores | TCP | 38.1, 39.9 | 43.4, 45.5 | 3.74, 3.95 | 3.74 | 467, 447 |
| | UDP, without prefetching | 33.0, 34.3 | 38.8, 39.9 | 3.74, 4.33, of which 0.8 and 2.0 were stolen | 3.01 to 3.03 | 279, 991 |
| | UDP | 32.8, 34.7 | 39.1, 41.7 | 3.17, 3.52 | 3.06 | 131, 120 |
| Dense, 140,000/s on 5 cores | TCP, saturated | 29.6 | 33.7 | 4.82 | 3.46 | 2,751 |
| | UDP | 25.5 | 30.6 | 4.10 | 3.00 | 120 |
| Small, 11,250/s on 5 cores | TCP | 107.8 | 128.2 | 1.65, of which 0.9 were stolen | 5.28 | 207 |
| | UDP | 96.0 | 116.3 | 1.37, of which 0.4 were stolen | 4.16 | 115 |
| Reference, 150,000/s on 7 cores | TCP | 22.9 | 27.7 | 3.93 | 1.14 | 283 |
| | With the setting, and no UDP packet in the window | 22.9 | 27.8 | 4.32 | 1.10 | 295 |

So the loops save about 14%, at the low end of the expected 15 to 25%. The run with 34.7 µs is of a later commit, with pinned loops, and has no TCP run beside it.

One profile of each path at 90,000/s, in percent of the five cores:

| | Idle | Sends | Of that, the client's receive path on loopback | Receives | TCP's timers |
|---|---|---|---|---|---|
| TCP | 16.2 | 33.1 | 24.6 | 5.7 | 3.1 |
| UDP, with the peers' TCP | 33.9 | 19.6 | 9.3 | 5.5 | 0 |

The first profile had 6% of the cores in cache misses on a stream's slot, connection, account and framing, and in the byte-wise copy. Prefetching them for a whole batch of packets, and
`memcpy`, left about 2.5%. The runs above are too noisy to show that gain by itself. What remains is the kernel's work per packet, and an operation still causes 1.45 exchanges.

With 3% of the UDP packets lost at an MTU of 1,500, and with all of them lost, no request failed (`lossy_datagrams`, `blocked_datagrams`). Four crashes of a leader, with ICMP, made a shard
unavailable for at most 36 ms.

## The default

It became the default after it had won [on separate machines](../measurement/where-the-time-goes.md#tcp-against-datagrams-540f3209). The process tests needed no change: a TCP proxy or relay has no UDP port, so the ICMP error sends the client to TCP at once.

| Case | Behavior |
|---|---|
| A cluster that 0.3.3 created | The setting is not stored, and its files lack the key, so each node listens on UDP from its upgrade on |
| A new client and an old node | The Open is refused, or times out after 300 ms where ICMP is filtered. That connection stays on TCP |
| The same with credentials | An old node issues no ticket. The client's other connections waited 500 ms for one, at its start and after each restart of that node. They now stop waiting at the node's first frame |
| A firewall that drops UDP | The first connections take 300 ms longer, and those of the next minute use TCP at once |

## Not built

- `UDP_GRO`. It needs a buffer of 64 KiB for each packet of a batch, and long values are rare or move to TCP.
- Selective acknowledgements. A window is at most 75 KB, and reordering within one flow is rare.
- A return from TCP to a stream. A connection that has fallen back or moved stays on TCP until it ends.

## Reasons for the rules

- **M1, M2** R6: a copy of a refused request must not execute, also after a restart of the node.
- **M3** The number is the nonce of a cipher, and a forged one would make all later packets look old.
- **M4 to M6** A lost reply leaves its request unacknowledged, so the client's timer recovers both.
- **M7** One client must not block the socket of all, and senders must back off under congestion.
- **M8** A forged source address must not multiply traffic.
- **M9** TCP has larger windows and costs less per byte. A new connection would look like a failure of the node.
