# TLS

Figures were taken as in [event-loop-and-sockets.md](event-loop-and-sockets.md), on an overloaded
machine.

## Authentication

Mutual TLS with the role in the certificate. Passwords inside TLS would need a secret in the shared
configuration file and an extra exchange before the first request. Nodes are checked by role, not by
host name, so one peer credential serves 1,000 machines and a replaced machine needs nothing new.

## Cost per frame

OpenSSL reads and writes the connection's buffers through a custom BIO, so TLS keeps one `recv` and one
`send` per iteration, and one record carries up to 16 KiB of frames.

| Shape, 128 B frames | Plain, µs per frame | TLS |
|---|---|---|
| 16 connections, 64 in flight each | 0.116 to 0.123 | 0.19 to 0.30 |
| 1 connection, 1 in flight | 8.5 to 9.5 | 11.0 to 11.3 |
| 1 connection, 4 MiB frames | 3,300 to 4,000 | 6,500 to 11,300 |

On `peak.toml` at 200,000 offered operations/s without polling, three alternating runs took 25.5, 27.0
and 26.0 µs of server CPU per operation with TLS, and 28.0, 22.3 and 22.8 without. The medians differ
by 14%, but several runs fell behind for lack of cores, so this settles nothing about peak throughput.

## Bursts of handshakes

A handshake took 2.4 to 4 ms of CPU. When 2,000 clients connected at once, single iterations of the
loop took 765 to 845 ms, which is beyond the failure timeout: clients that reconnect after one
failover would have caused the next.

| Option | Longest iteration, three runs |
|---|---|
| Handshake in the event handler | 845, 765, 833 ms |
| Accept one connection per iteration | 783, 810, 680 ms |
| One handshake step per iteration, newest first (chosen) | 9.7, 8.5, 5.4 ms |

Throttling `accept` was a wrong guess: it paces the connections, but not the moments at which their
messages arrive. The queue is a stack, because in arrival order every first step of a large burst
would precede every second step, and all connections would reach their 10 s timeout together. In two of
the three last runs 5% and 22% of the connections still timed out, as the server's thread was starved;
[that is fixed](../bugs/operations/tls-handshakes-time-out-in-burst.md). [Worker threads](tls-at-scale.md) have since replaced the steps on the loop.
