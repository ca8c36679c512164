# TCP or UDP for fan-in

## Problem

With thousands of clients, nearly every packet holds one request, and the kernel's cost per packet
exceeds the protocol's. One UDP socket can receive and answer many clients in two system calls.

## Measurement

An echo prototype (added in 3a25076, removed in cb41a39) served 2,000 client sockets with 128-byte
requests over loopback: epoll with `recv` and `send`, against `recvmmsg` and `sendmmsg`. One thread
alternated between the clients and the server, which fixes the batch size and leaves out wake-ups. The
figures are the server's CPU time per request, from three alternating runs of 128,000 requests, on a
32-core VM with a load average of 18 from other jobs.

| Requests per loop iteration | TCP | UDP | Saving per run |
|---|---|---|---|
| 1 | 8.42 to 8.89 µs | 7.41 to 7.85 µs | 12% to 13% |
| 16 | 6.52 to 6.82 µs | 5.33 to 5.56 µs | 17% to 22% |
| 128 | 6.63 to 7.63 µs | 5.37 to 5.42 µs | 19% to 29% |

On loopback a sender also pays for the delivery. A network card, and UDP offloads, were not measured.

UDP thus saves 1.0 to 2.2 µs per request. With the protocol's budget of about 3 µs over five replicas,
that is an estimated 9% to 21% of a causal fan-in operation, before any of the work below.

## What UDP would cost

| Area | Work |
|---|---|
| R6 | A refusal proves that a request had no effect only if the attempt is delivered at most once. A duplicated datagram could execute after `overloaded`. Nodes would need a duplicate filter per client, or clients a committed cancellation after each refusal, during an overload. |
| Loss | Clients would need retransmission timers and congestion control. An overloaded node would drop datagrams where it now stops reading. |
| Failover | A closed connection reveals a crashed process at once. Without one, clients wait for a timeout. |
| TLS | DTLS or QUIC, which keep state per client and encrypt per packet. |
| Large values | Anything above one packet needs fragmentation, or TCP as a second transport. Values in the main mix reach 1 MB. |

## Decision

TCP only, until [datagram-path.md](datagram-path.md). Sharing a client between sessions gains far more: a frame costs 0.12 µs with 64 in flight
per connection ([event-loop-and-sockets.md](event-loop-and-sockets.md)).

## Wrong guess

Batching system calls was expected to remove most of the cost. From 16 to 128 requests per call, UDP's
cost did not fall, so what remains is work per packet.
